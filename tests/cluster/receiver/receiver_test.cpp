// A receiver on a thread, with the test as its host and the master of run time.
#include "cluster/receiver/receiver.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "cluster/receiver/timetable.h"
#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Each;

class Bench {
 public:
  explicit Bench(const SmallRun& run)
      : run_(run),
        ring_memory_(RingShape::of(run.scenario, {}).bytes()),
        table_memory_(ResultTable::bytes_for(run.settings)),
        table_(table_memory_, run.settings),
        writer_(ring_memory_, RingShape::of(run.scenario, {}), {}) {}

  ~Bench() { set_time(run_.scenario.deadline_of(run_.scenario.segments)); }

  ResultTable& table() { return table_; }

  void start_receiver() {
    receiving_ = std::jthread([this] {
      RingReader ring(ring_memory_);
      for (Receiver receiver(run_.settings, {run_.settings.deal()}, ring, table_);
           receiver.step();) {
      }
    });
  }

  void set_time(Duration run_time, std::uint32_t unsealed = 0) {
    writer_.announce({BootClock::now() - run_time, unsealed});
  }

  void air(std::uint32_t segment, Range slots = {0, SmallRun::kBudget}) {
    const EncodedSegment encoded = run_.encode(segment);
    for (auto slot = slots.begin; slot < slots.end; ++slot) {
      writer_.write(segment, slot, encoded.packet(slot));
    }
  }

  std::vector<Outcome> outcomes(std::uint32_t segment) const {
    std::vector<Outcome> found;
    for (std::uint32_t place = 0; place < run_.scenario.phones(); ++place) {
      if (const auto result = table_.result(segment, place)) found.push_back(result->outcome);
    }
    return found;
  }

  [[nodiscard]] bool plays(std::uint32_t segment) const {
    return soon([&] { return outcomes(segment).size() == run_.scenario.phones(); });
  }

  [[nodiscard]] bool gives_up(std::uint32_t segment) const {
    return soon([&] { return table_.reached() > segment; });
  }

 private:
  const SmallRun& run_;
  AlignedBytes ring_memory_;
  AlignedBytes table_memory_;
  ResultTable table_;
  RingWriter writer_;
  std::jthread receiving_;
};

TEST(Receiver, PlaysACompleteSegmentAtOnceAsASimulationWould) {
  const SmallRun run(200);
  Bench bench(run);
  bench.start_receiver();
  bench.set_time(run.scenario.start_of(1) + 3s);
  bench.air(0);

  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
  EXPECT_EQ(bench.table().slots_played(0), SmallRun::kBudget);
  const std::vector<Outcome> outcomes = bench.outcomes(0);
  const auto best = std::ranges::max_element(outcomes, {}, &Outcome::layer) - outcomes.begin();
  EXPECT_GE(bench.table().result(0, best)->decode_time, 3s);
}

TEST(Receiver, ASlowFeedIsNeverRadioLoss) {
  const SmallRun run(20, 1, {0, 0});
  Bench bench(run);
  bench.air(0, {0, 25});
  bench.set_time(run.scenario.deadline_of(0) - 25s);
  bench.start_receiver();

  ASSERT_TRUE(bench.plays(0));
  EXPECT_THAT(bench.outcomes(0), Each(Outcome{1, Cause::kFeed}));

  bench.set_time(run.scenario.deadline_of(1) - 25s);
  ASSERT_TRUE(bench.plays(1));
  EXPECT_THAT(bench.outcomes(1), Each(Outcome{0, Cause::kFeed}));
}

TEST(Receiver, SlotsThatComeLateAreStillUsed) {
  const SmallRun run(200);
  Bench bench(run);
  bench.air(0, {0, 8});
  bench.set_time(run.scenario.deadline_of(0) - 29s);
  bench.start_receiver();
  ASSERT_TRUE(bench.plays(0));
  EXPECT_THAT(bench.outcomes(0), Each(Outcome{0, Cause::kFeed}));
  EXPECT_EQ(bench.table().slots_played(0), 8);

  bench.air(0, {8, SmallRun::kBudget});
  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
  EXPECT_EQ(bench.table().slots_played(0), SmallRun::kBudget);
}

TEST(Receiver, LateSlotsThatAreCorruptedCountAsTheyWouldHaveOnTime) {
  SmallRun run(200, 1, {0, 0});
  run.scenario.groups[0].loss.corrupt = 0.02;
  Bench bench(run);
  bench.air(0, {8, SmallRun::kBudget});
  bench.set_time(run.scenario.deadline_of(0) - 29s);
  bench.start_receiver();
  ASSERT_TRUE(bench.plays(0));
  EXPECT_NE(bench.outcomes(0), run.simulate(0));

  bench.air(0, {0, 8});
  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
}

TEST(Receiver, SomeOfTheMissingSlotsAreWorthAnotherTry) {
  SmallRun run(5, 1, {0, 0});
  Bench bench(run);
  bench.set_time(run.scenario.deadline_of(0) - 30s);
  bench.start_receiver();
  ASSERT_TRUE(bench.plays(0));

  bench.air(0, {0, 45});
  bench.set_time(run.scenario.deadline_of(0) - 14s);
  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
}

TEST(Receiver, AnIncompleteSegmentDoesNotHoldUpTheNext) {
  SmallRun run(20);
  run.scenario.segment_ms = 100;
  Bench bench(run);
  bench.air(0, {1, SmallRun::kBudget});
  bench.air(1);
  bench.set_time(run.scenario.start_of(2));
  bench.start_receiver();

  ASSERT_TRUE(bench.plays(1));
  EXPECT_EQ(bench.table().reached(), 0);
}

TEST(Receiver, PlaysNothingPastItsDeadline) {
  const SmallRun run(20);
  Bench bench(run);
  bench.air(0);
  bench.set_time(run.scenario.deadline_of(0) + 1ns);
  bench.start_receiver();

  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_THAT(bench.outcomes(0), testing::IsEmpty());
}

TEST(Receiver, AbandonsASegmentAtItsDeadlineAndCallsThatNoLoss) {
  const SmallRun run(1'000'000, 1, {0, 0});
  Bench bench(run);
  bench.air(0);
  bench.set_time(run.scenario.deadline_of(0) - 20ms);
  bench.start_receiver();

  ASSERT_TRUE(bench.gives_up(0));
  const std::vector<Outcome> outcomes = bench.outcomes(0);
  EXPECT_LT(outcomes.size(), run.scenario.phones());
  EXPECT_THAT(outcomes,
              Each(testing::Field(&Outcome::cause, testing::AnyOf(Cause::kNone, Cause::kMissed))));
}

TEST(Receiver, GoesOnWhereItsLastProcessStopped) {
  const SmallRun run(3, 1, {0, 0});
  Bench bench(run);
  bench.table().set_result(0, 1, {{1, Cause::kMissed}});
  bench.air(0);
  bench.set_time(run.scenario.start_of(1));
  bench.start_receiver();

  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_THAT(bench.outcomes(0),
              testing::ElementsAre(Outcome{2, Cause::kNone}, Outcome{1, Cause::kMissed},
                                   Outcome{2, Cause::kNone}));
}

TEST(Receiver, KeepsResultsForAHostThatHasYetToSealThem) {
  const SmallRun run(20);
  const std::uint32_t same_row = ResultTable::rows_for(run.scenario);
  Bench bench(run);
  bench.air(0);
  bench.set_time(run.scenario.start_of(1));
  bench.start_receiver();
  ASSERT_TRUE(bench.plays(0));

  bench.set_time(run.scenario.deadline_of(same_row) - 300ms);
  ASSERT_TRUE(bench.gives_up(same_row));
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
}

TEST(PhoneShare, EveryPhoneHasOnePlace) {
  const Deal deal{.phones = 103, .hosts = 4, .receivers_per_host = 30};
  std::vector<int> places(deal.phones);
  for (std::uint32_t host = 0; host < deal.hosts; ++host) {
    for (std::uint32_t receiver = 0; receiver < deal.receivers_per_host; ++receiver) {
      const PhoneShare share{deal, host, receiver};
      for (std::uint32_t place = 0; place < share.phones(); ++place) {
        ++places.at(share.phone_at(place));
      }
    }
  }
  EXPECT_THAT(places, Each(1));
}

}  // namespace
}  // namespace layercast
