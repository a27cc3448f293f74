#include "cluster/host/air_gate.h"

#include <gmock/gmock.h>

#include "cluster/feed/timing.h"
#include "cluster/receiver/shared_memory.h"
#include "core/base/random.h"
#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kBudget = SmallRun::kBudget;

struct SpreadRun : SmallRun {
  SpreadRun() : SmallRun(1) {
    scenario.segments = 3;
    scenario.segment_ms = scenario.deadline_ms = 1000;
    scenario.spread_ms = 750;
  }
};

class AirGateTest : public testing::Test {
 protected:
  void send(std::uint32_t segment, Range slots = {0, kBudget}, std::uint64_t seed = 1) {
    gate.hold(run.bundle(segment, slots, seed), -kLead);
  }

  // The slots that a receiver can see.
  RangeSet visible(std::uint32_t segment) {
    const SegmentAir air = reader.air(run.settings.id, segment);
    RangeSet slots;
    for (std::uint32_t slot = 0; slot < kBudget; ++slot) {
      if (air.slots[slot] != SlotState::kMissing) slots.add(Range::only(slot));
    }
    return slots;
  }

  Duration air_time(std::uint32_t segment, std::uint32_t slot) const {
    return schedule.air_time(schedule.first_slot_of(segment) + slot);
  }

  Duration opening(std::uint32_t segment) const { return schedule.timeline().opening(segment); }
  Duration end_of(std::uint32_t segment) const { return schedule.timeline().block_end(segment); }

  // Returns the run time of the next call. The bounds lie so far before and after the truth.
  std::optional<Duration> release(Duration time, Duration behind = {}, Duration ahead = {}) {
    const std::optional<Duration> wait =
        gate.release({start - ahead, start + behind}, start + time);
    return wait ? std::optional(time + *wait) : std::nullopt;
  }

  Batch seal(std::uint32_t segment) {
    Batch batch{.segment = segment};
    gate.add_to(batch);
    return batch;
  }

  const Instant start{1h};
  const SpreadRun run;
  const FeedSchedule schedule{run.scenario};
  const RingShape shape = RingShape::of(run.scenario, "");
  const Mapping memory{make_shared_memory("ring", shape.bytes()), Mapping::Access::kReadWrite};
  RingWriter writer{memory.bytes(), shape, ""};
  RingReader reader{memory.bytes()};
  Metrics metrics;
  AirGate gate{run.settings, schedule, writer, metrics};
};

TEST_F(AirGateTest, AWholeBlockAppearsAtItsOpeningAndNoSooner) {
  for (const std::uint32_t segment : {2, 0, 1}) send(segment);
  for (const std::uint32_t segment : {0, 1, 2}) {
    release(opening(segment) - 1ns);
    EXPECT_TRUE(visible(segment).empty());
    release(opening(segment));
    EXPECT_EQ(visible(segment), RangeSet({0, kBudget}));
    EXPECT_EQ(gate.time_lost(segment), 0s);
  }
}

TEST_F(AirGateTest, ItAsksToBeCalledWhenEachBlockIsDue) {
  send(2);
  std::vector<Duration> calls;
  for (std::optional<Duration> next = -kLead; next; next = release(*next)) calls.push_back(*next);
  EXPECT_THAT(calls, testing::IsSupersetOf({end_of(0), end_of(1), opening(2)}));
}

TEST_F(AirGateTest, NoBlockBeginsWhileTheDoubtIsOverAQuarterOfTheLead) {
  send(0);
  release(opening(0) + 100ms, 1ms, kLead / 4);
  EXPECT_TRUE(visible(0).empty());
  EXPECT_EQ(gate.origin_of(0), start + 1ms);
  release(opening(0) + 100ms, 0ms, kLead / 4);
  EXPECT_EQ(visible(0), RangeSet({0, kBudget}));
  EXPECT_EQ(gate.origin_of(0), start - kLead / 4);
}

TEST_F(AirGateTest, HoweverTheBoundsMoveAPhoneHasNoLongerThanTheTimelineGivesIt) {
  for (std::uint32_t segment = 0; segment < 3; ++segment) send(segment);
  Random random(Stream::kSpareRelays, {2});
  std::map<std::uint32_t, Duration> seen_at;  // By the block's clock.
  for (Duration time = -1s; time < 4s; time += 5ms) {
    const Duration ahead = time < 500ms ? 1ms * random.below(400) : 40ms;
    release(time, 50ms + 1ms * random.below(400), ahead);
    for (std::uint32_t segment = 0; segment < 3; ++segment) {
      if (visible(segment).empty()) continue;
      seen_at.try_emplace(segment, reader.time_of(segment, start + time));
      ASSERT_GE(reader.time_of(segment, start + time), time);
    }
  }
  for (std::uint32_t segment = 0; segment < 3; ++segment) {
    EXPECT_GE(seen_at.at(segment), opening(segment));
    // Nor any less, whatever the doubt.
    EXPECT_LT(seen_at.at(segment), opening(segment) + 10ms);
  }
}

TEST_F(AirGateTest, AnUnplannedSegmentsSlotsAreMissingAndDelayNoOthers) {
  send(1);
  release(opening(1));
  EXPECT_EQ(visible(1), RangeSet({0, kBudget}));
  EXPECT_TRUE(visible(0).empty());
  EXPECT_EQ(reader.arrived(0), kBudget);
  EXPECT_EQ(seal(0).missing_slots, RangeSet({0, kBudget}));
}

TEST_F(AirGateTest, AHoleCanBeFilledUntilItsBlockEndsAndNoLater) {
  send(0, {4, kBudget});
  release(end_of(0) - 1ns);
  EXPECT_EQ(reader.arrived(0), 0);
  send(0, {0, 2});
  release(end_of(0));
  send(0, {2, 4});
  release(end_of(0) + 1ms);
  EXPECT_EQ(visible(0), RangeSet({0, kBudget}).without(RangeSet({2, 4})));
  EXPECT_EQ(gate.time_lost(0), 750ms);
  EXPECT_EQ(seal(0).missing_slots, RangeSet({2, 4}));
  EXPECT_EQ(metrics.counter("host_late_slots_total", "").Value(), 2);
}

TEST_F(AirGateTest, ASlotIsOverdueOnlyIfItCostThePhonesTime) {
  EXPECT_FALSE(gate.hold(run.bundle(0, {0, 50}), opening(0)));
  EXPECT_TRUE(gate.hold(run.bundle(0, {50, kBudget}), opening(0) + 1ms));
  release(opening(0) + 1ms);
  EXPECT_EQ(visible(0), RangeSet({0, kBudget}));
  EXPECT_EQ(gate.time_lost(0), 1ms);
  Batch batch;
  const OverdueSlots overdue = gate.add_to(batch);
  EXPECT_EQ(overdue.slots, RangeSet({50, kBudget}));
  EXPECT_EQ(overdue.came_by, opening(0) + 1ms);
  EXPECT_TRUE(batch.overdue);
}

TEST_F(AirGateTest, ABlockHasLaggedIfASlotCameWithUnderHalfTheLeadToSpare) {
  gate.hold(run.bundle(0, {7, 9}), air_time(0, 7) - kLead / 2);
  gate.hold(run.bundle(1, {7, 9}), air_time(1, 7) - kLead / 2 + 1ms);
  EXPECT_FALSE(seal(0).lagged);
  EXPECT_TRUE(seal(1).lagged);
}

TEST_F(AirGateTest, SlotsThatCameBeforeTheTimeWasKnownLagOnlyIfThatWasLate) {
  gate.hold(run.bundle(0, {7, 9}), std::nullopt);
  gate.hold(run.bundle(1, {7, 9}), std::nullopt);
  gate.begin_with(0, air_time(1, 7) - kLead / 2);
  EXPECT_TRUE(seal(0).lagged);
  EXPECT_FALSE(seal(1).lagged);
}

TEST_F(AirGateTest, StrayPacketsAreMissingAndASecondPlanIsNoted) {
  SpreadRun other_run;
  ++other_run.settings.id;
  gate.hold(
      {0,
       {run.bundle(1, {0, 1}).packets[0], run.bundle(0, {2, 3}).packets[0],
        run.bundle(0, {2, 3}).packets[0].substr(0, 100), other_run.bundle(0, {3, 4}).packets[0]}},
      std::nullopt);
  send(0, {4, kBudget});
  send(0, {5, 6}, 2);
  release(end_of(0));

  const Batch batch = seal(0);
  EXPECT_EQ(batch.missing_slots, RangeSet({0, 4}));
  EXPECT_EQ(batch.plans_heard.size(), 2);
  EXPECT_EQ(batch.feed_delays.count(), kBudget - 4);
}

}  // namespace
}  // namespace layercast
