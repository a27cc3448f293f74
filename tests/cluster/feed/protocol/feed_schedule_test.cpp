#include "cluster/feed/protocol/feed_schedule.h"

#include <gtest/gtest.h>

#include "core/coding/air.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

Scenario scenario_of(std::uint32_t budget, std::uint32_t segment_ms) {
  return {.segments = 3, .segment_ms = segment_ms, .deadline_ms = 500, .budget = budget};
}

TEST(FeedSchedule, BundlesCoverEverySlotOnceAndStayShortAndSmall) {
  Scenario windows = scenario_of(1000, 1000);
  windows.air = AirWindows{.period_ms = 80, .on_ms = 20};
  for (const Scenario& scenario : {scenario_of(2500, 1000), scenario_of(1, 4000),
                                   scenario_of(77, 50), scenario_of(50'000, 100), windows}) {
    const FeedSchedule schedule(scenario);
    for (SlotNumber slot = 0; slot < schedule.end();) {
      const Range bundle = schedule.bundle_of(slot);
      ASSERT_EQ(bundle.begin, slot);
      ASSERT_EQ(schedule.bundle_of(bundle.end - 1), bundle);
      ASSERT_EQ(schedule.segment_of(bundle.end - 1), schedule.segment_of(slot));
      ASSERT_LT(schedule.start_of(bundle.end - 1) - schedule.start_of(slot), kBundlePeriod);
      ASSERT_LT(bundle.size() * scenario.packet_bytes, 300'000);
      slot = bundle.end;
    }
  }
}

TEST(FeedSchedule, TellsTheSlotsFromTheTime) {
  const FeedSchedule schedule(scenario_of(100, 1000));
  EXPECT_EQ(schedule.next_slot(-1h), 0);
  EXPECT_EQ(schedule.next_slot(0s), 1);
  EXPECT_EQ(schedule.next_slot(1015ms), 102);
  EXPECT_EQ(schedule.next_slot(1h), 300);
  EXPECT_EQ(schedule.oldest_useful(1499ms), 0);
  EXPECT_EQ(schedule.oldest_useful(1500ms), 100);
  EXPECT_EQ(schedule.oldest_useful(3500ms), schedule.end());
}

TEST(FeedSchedule, OnlyWholeBundlesOfTheRunFit) {
  const FeedSchedule schedule(scenario_of(100, 1000));
  const std::string packet(kHeaderBytes + 1000, 'x');
  EXPECT_TRUE(schedule.fits({2, {packet, ""}}));
  EXPECT_FALSE(schedule.fits({1, {packet, packet}}));
  EXPECT_FALSE(schedule.fits({2, {packet}}));
  EXPECT_FALSE(schedule.fits({2, {packet, "short"}}));
  EXPECT_FALSE(schedule.fits({300, {packet, packet}}));
}

}  // namespace
}  // namespace layercast
