#include "cluster/control/run/kept_runs.h"

#include <gmock/gmock.h>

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
  EXPECT_THAT(spent(runs), ElementsAre(runs[1]));
  EXPECT_THAT(fetchable(runs), ElementsAre(runs[0], runs[2], runs[3], runs[4], runs[5]));
}

TEST(KeptRuns, CollectedRunsMakeRoom) {
  const std::vector runs{run(1, 10, 1), run(2, kMostEarlierPlans - 10), run(3, 10, 0)};
  EXPECT_THAT(spent(runs), ElementsAre(runs[0]));
  EXPECT_NO_THROW(refuse_if_crowded(runs));
}

TEST(KeptRuns, TheCollectorsKeepTheLastFourOfTheSameList) {
  EXPECT_THAT(expired({2, 4, 5, 6, 1}), ElementsAre(2));
  EXPECT_THAT(expired({2, 4, 5, 6}), IsEmpty());
}

TEST(KeptRuns, ARunThatHostsStillOweNeverExpiresAndIsTheLastToMakeRoom) {
  std::vector runs{run(1, 10), run(2, 10, 1), run(3, 10, 0)};
  runs[0].collected = true;
  EXPECT_THAT(spent(runs), IsEmpty());
  runs.push_back(run(4, kMostEarlierPlans - 10));
  EXPECT_THAT(spent(runs), ElementsAre(runs[1], runs[2]));
  ++runs[3].plans;
  EXPECT_THAT(spent(runs), ElementsAre(runs[1], runs[2], runs[0]));
}

TEST(KeptRuns, ARunWhosePlansAreSavedLocksNoneOutAndGoesOnlyForRoom) {
  std::vector runs{run(1, 10), run(2, 10), run(3, 1)};
  runs[0].plans_saved = runs[1].collected = true;
  EXPECT_THAT(spent(runs), IsEmpty());
  runs[0].plans = kMostEarlierPlans - 1;
  EXPECT_THAT(spent(runs), ElementsAre(runs[1]));
  runs[0].plans = kMostEarlierPlans + 1;
  EXPECT_NO_THROW(refuse_if_crowded(runs));
  EXPECT_THAT(spent(runs), ElementsAre(runs[1], runs[0]));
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
