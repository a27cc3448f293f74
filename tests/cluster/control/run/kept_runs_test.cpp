#include "cluster/control/run/kept_runs.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

KeptRun run(RunId id, std::uint64_t plans, std::optional<std::size_t> whole_since = {}) {
  return {.id = id,
          .serial = id,
          .plans = plans,
          .collected = whole_since.has_value(),
          .whole_since = whole_since};
}

Deletion all_of(RunId id) { return {id, id}; }
Deletion plans_of(RunId id) { return {id, id, true}; }

std::vector<WholeRun> whole(std::initializer_list<RunId> ids) {
  std::vector<WholeRun> list;
  for (const RunId id : ids) list.push_back({id, id, id});
  return list;
}

// A store and collectors that do as kept_runs.h says, beside what the manual promises of each run.
class Model {
 public:
  std::size_t runs() const { return begun_; }

  void begin(std::uint64_t plans, bool blank) {
    for (const Deletion& deletion : spent(store_)) {
      const auto kept = std::ranges::find(store_, deletion.id, &KeptRun::id);
      EXPECT_TRUE(kept->collected || kept->blank);
      kept->plans = 0;
      if (!deletion.only_plans) store_.erase(kept);
    }
    std::uint64_t fetched_plans = 0;
    for (const KeptRun& kept : store_) fetched_plans += kept.collected ? kept.plans : 0;
    EXPECT_LE(fetched_plans, kMostEarlierPlans);
    store_.push_back(run(++begun_, blank ? 0 : plans));
    store_.back().blank = blank;
    if (!blank) promised_.insert(begun_);
    if (!blank) reports_.insert(begun_);
  }

  void fetch(RunId id, bool is_whole) {
    const auto kept = std::ranges::find(store_, id, &KeptRun::id);
    if (kept == store_.end() || kept->blank) return;
    kept->collected = true;
    if (!is_whole || !successors_.emplace(id, 0).second) return;
    for (auto& [earlier, count] : successors_) {
      if (earlier < id && ++count == 4) promised_.erase(earlier);
    }
    list_.push_back({id, id, id});
    for (KeptRun& other : store_) other.whole_since = whole_since(other.id, list_);
    for (const RunId old : expired(list_)) reports_.erase(old);
  }

  void check() const {
    std::set<RunId> listed;
    for (const KeptRun& kept : fetchable(store_)) listed.insert(kept.id);
    EXPECT_EQ(listed, promised_);
    EXPECT_EQ(reports_, promised_);
  }

 private:
  RunId begun_ = 0;
  std::vector<KeptRun> store_;
  std::vector<WholeRun> list_;
  std::set<RunId> reports_;
  std::set<RunId> promised_;
  std::map<RunId, int> successors_;
};

TEST(KeptRuns, ARunCanBeFetchedUntilFourLaterOnesAreWholeInAnyOrderOfFetches) {
  for (unsigned seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Model model;
    for (int step = 0; step < 100 && !HasFailure(); ++step) {
      const std::uint64_t drawn = random();
      if (step == 0 || random() % 3 == 0) {
        model.begin(drawn % (kMostEarlierPlans + 1000), random() % 5 == 0);
      } else {
        model.fetch(1 + drawn % model.runs(), random() % 3 != 0);
      }
      model.check();
    }
  }
}

TEST(KeptRuns, ARunThatARestoredStoreLacksPushesOutNoneAndGivesWayOnlyToNewOnes) {
  std::vector list = whole({1, 9, 2, 3, 4});
  list[1] = {.id = 9, .most_serial = 5};
  EXPECT_THAT(expired(list), IsEmpty());
  for (const WholeRun& next : whole({5, 10, 11, 12})) list.push_back(next);
  EXPECT_THAT(expired(list), ElementsAre(1, 2, 3, 4));
  list.push_back({13, 13, 13});
  EXPECT_THAT(expired(list), testing::Contains(9));
}

TEST(KeptRuns, ARunThatIsNotCollectedIsNeverSpent) {
  const std::vector runs(20, run(1, kMostEarlierPlans));
  EXPECT_THAT(spent(runs), IsEmpty());
  EXPECT_EQ(fetchable(runs), runs);
}

TEST(KeptRuns, AnExpiredRunWithPlansThatNobodyHasStaysAndIsListed) {
  std::vector runs{run(1, 9, kWholeRunsKept)};
  runs[0].collected = false;
  EXPECT_THAT(spent(runs), IsEmpty());
  EXPECT_EQ(fetchable(runs), runs);
}

TEST(KeptRuns, TheLastFourToBeCollectedStay) {
  const std::vector runs{run(1, 9, 0), run(2, 9, 4), run(3, 9),
                         run(4, 9, 3), run(5, 9, 2), run(6, 9, 1)};
  EXPECT_THAT(spent(runs), ElementsAre(all_of(2)));
  EXPECT_THAT(fetchable(runs), ElementsAre(runs[0], runs[2], runs[3], runs[4], runs[5]));
}

TEST(KeptRuns, CollectedRunsMakeRoom) {
  const std::vector runs{run(1, 10, 1), run(2, kMostEarlierPlans - 10), run(3, 10, 0)};
  EXPECT_THAT(spent(runs), ElementsAre(plans_of(1)));
  EXPECT_NO_THROW(refuse_if_crowded(runs));
}

TEST(KeptRuns, AnotherReleasesPlansStayUntilTheRunExpiresAndPushOutNone) {
  std::vector runs{run(1, kMostEarlierPlans + 1, 1), run(2, kMostEarlierPlans, 0)};
  runs[0].of_another_release = true;
  EXPECT_THAT(spent(runs), IsEmpty());
  EXPECT_NO_THROW(refuse_if_crowded(runs));
  ++runs[1].plans;
  EXPECT_THAT(spent(runs), ElementsAre(plans_of(2)));
  runs[0].whole_since = kWholeRunsKept;
  EXPECT_THAT(spent(runs), ElementsAre(all_of(1), plans_of(2)));
}

TEST(KeptRuns, OnlyRunsThatBeganLaterAndWereWholeLaterPushOneOut) {
  EXPECT_THAT(expired(whole({2, 4, 5, 6, 1})), IsEmpty());
  EXPECT_THAT(expired(whole({2, 4, 5, 6, 7, 1})), ElementsAre(2));
}

TEST(KeptRuns, ARunThatHostsStillOweNeverExpiresAndIsTheLastToMakeRoom) {
  std::vector runs{run(1, 10), run(2, 10, 1), run(3, 10, 0)};
  runs[0].collected = true;
  EXPECT_THAT(spent(runs), IsEmpty());
  runs.push_back(run(4, kMostEarlierPlans - 10));
  EXPECT_THAT(spent(runs), ElementsAre(plans_of(2), plans_of(3)));
  ++runs[3].plans;
  EXPECT_THAT(spent(runs), ElementsAre(plans_of(2), plans_of(3), plans_of(1)));
}

TEST(KeptRuns, ARunWhosePlansAreSavedLocksNoneOutAndGoesOnlyForRoom) {
  std::vector runs{run(1, 10), run(2, 10), run(3, 1)};
  runs[0].plans_saved = runs[1].collected = true;
  EXPECT_THAT(spent(runs), IsEmpty());
  runs[0].plans = kMostEarlierPlans - 1;
  EXPECT_THAT(spent(runs), ElementsAre(plans_of(2)));
  runs[0].plans = kMostEarlierPlans + 1;
  EXPECT_NO_THROW(refuse_if_crowded(runs));
  EXPECT_THAT(spent(runs), ElementsAre(plans_of(2), plans_of(1)));
}

TEST(KeptRuns, PastTheLimitTheRunsToFetchAreNamed) {
  const std::vector runs{run(0xa, kMostEarlierPlans), run(0xb, 7, 1), run(0xc, 1)};
  EXPECT_THAT([&] { refuse_if_crowded(runs); },
              testing::ThrowsMessage<MachineFailure>(
                  HasSubstr("000000000000000a (5,000 plans), 000000000000000c (1 plan). Fetch")));
}

TEST(KeptRuns, ALongRunThatIsStillOnAirCanBeReplacedOnceItIsFetched) {
  std::vector runs{run(1, kMostEarlierPlans + 3)};
  runs[0].copied_plans = kMostEarlierPlans + 1;
  EXPECT_NO_THROW(refuse_if_crowded(runs));
  runs.push_back(run(2, 1));
  EXPECT_THROW(refuse_if_crowded(runs), MachineFailure);
}

}  // namespace
}  // namespace layercast
