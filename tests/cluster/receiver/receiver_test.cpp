// A receiver on a thread, with the test as its host and the master of run time.
#include "cluster/receiver/receiver.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>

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
      for (Receiver receiver(run_.settings, {run_.settings.assignment()}, ring, table_);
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

  void set_time_of(std::uint32_t segment, Duration time) {
    writer_.advance_clock(segment, BootClock::now() - time);
  }

  void close(std::uint32_t segment) { writer_.close(segment); }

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

  // Moves run time on through the first frame, so that the receiver's next look comes due.
  [[nodiscard]] bool looks_until(const std::function<bool()>& holds) {
    Duration time{};
    return soon([&] {
             set_time(time = std::min<Duration>(time + 100ms, run_.scenario.start_of(1)));
             return holds() || time == run_.scenario.start_of(1);
           }) &&
           soon(holds);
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
  const std::vector<Outcome> outcomes = bench.outcomes(0);
  const auto best = std::ranges::max_element(outcomes, {}, &Outcome::layer) - outcomes.begin();
  EXPECT_GE(bench.table().result(0, best)->decode_time, 3s);
}

TEST(Receiver, SlotsThatNeverCameAreNeverRadioLoss) {
  const SmallRun run(20, 1, {0, 0});
  Bench bench(run);
  bench.air(0, {0, 25});
  bench.close(0);
  bench.close(1);
  bench.set_time(run.scenario.start_of(2) - 1s);
  bench.start_receiver();

  ASSERT_TRUE(bench.gives_up(1));
  EXPECT_THAT(bench.outcomes(0), Each(Outcome{1, Cause::kFeed}));
  EXPECT_THAT(bench.outcomes(1), Each(Outcome{0, Cause::kFeed}));
}

TEST(Receiver, DecodesWhatItCanWhileTheBlockIsOnAir) {
  const SmallRun run(200, 1, {0, 0});
  Bench bench(run);
  bench.air(0, {0, 25});
  bench.set_time(0s);
  bench.start_receiver();
  ASSERT_TRUE(bench.looks_until([&] { return bench.outcomes(0).size() == 200; }));
  EXPECT_THAT(bench.outcomes(0), Each(Outcome{1, Cause::kMissed}));

  bench.air(0, {25, SmallRun::kBudget});
  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
}

TEST(Receiver, LatencyCountsFromTheLastSlotThatAPhoneNeeded) {
  const SmallRun run(1, 1, {0, 0});
  Bench bench(run);
  bench.air(0);
  bench.set_time(run.scenario.start_of(1) + 3s);
  bench.start_receiver();

  // The top layer's last source packet is in slot 41, which starts 19 s before the frame's end.
  ASSERT_TRUE(bench.gives_up(0));
  const PhoneResult result = *bench.table().result(0, 0);
  EXPECT_LT(std::chrono::abs(result.latency - result.decode_time - 19s), 3ms);
}

TEST(Receiver, AnIncompleteSegmentDoesNotHoldUpTheNext) {
  SmallRun run(20);
  run.scenario.segment_ms = 100;
  Bench bench(run);
  bench.air(0, {0, 30});
  bench.air(1);
  bench.set_time(run.scenario.start_of(2));
  bench.start_receiver();

  ASSERT_TRUE(soon([&] { return bench.outcomes(1) == run.simulate(1); }));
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

TEST(Receiver, JudgesABlockByItsOwnClockWhenTheHostsHasGoneBack) {
  const SmallRun run(20);
  Bench bench(run);
  bench.set_time_of(0, run.scenario.deadline_of(0) + 1ns);
  bench.air(0);
  bench.set_time(run.scenario.start_of(1));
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
  // The base layer is not in the ring, so only a phone that has it already can get further.
  bench.table().set_result(0, 1, {{1, Cause::kMissed}});
  bench.table().set_result(0, 2, {{1, Cause::kFailed}});
  bench.air(0, {22, SmallRun::kBudget});
  bench.close(0);
  bench.set_time(run.scenario.start_of(1));
  bench.start_receiver();

  ASSERT_TRUE(bench.gives_up(0));
  EXPECT_THAT(bench.outcomes(0),
              testing::ElementsAre(Outcome{0, Cause::kFeed}, Outcome{2, Cause::kNone},
                                   Outcome{1, Cause::kFailed}));
}

TEST(Receiver, ARestartedOneReplaysEveryBlockThatIsStillInTheRing) {
  SmallRun run(50);
  run.scenario.segment_ms = 10'000;
  run.scenario.deadline_ms = 400'000;
  run.scenario.spread_ms = 200'000;
  Bench bench(run);
  for (std::uint32_t segment = 0; segment < 10; ++segment) bench.air(segment);
  bench.set_time(run.scenario.times().block_end(9));
  bench.start_receiver();

  ASSERT_TRUE(bench.gives_up(9));
  for (std::uint32_t segment = 0; segment < 10; ++segment) {
    EXPECT_EQ(bench.outcomes(segment), run.simulate(segment));
  }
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
  const PhoneAssignment assignment{.phones = 103, .hosts = 4, .receivers_per_host = 30};
  std::vector<int> places(assignment.phones);
  for (std::uint32_t host = 0; host < assignment.hosts; ++host) {
    for (std::uint32_t receiver = 0; receiver < assignment.receivers_per_host; ++receiver) {
      const PhoneShare share{assignment, host, receiver};
      for (std::uint32_t place = 0; place < share.phones(); ++place) {
        ++places.at(share.phone_at(place));
      }
    }
  }
  EXPECT_THAT(places, Each(1));
}

}  // namespace
}  // namespace layercast
