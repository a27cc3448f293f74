#include "cluster/feed/protocol/feed_schedule.h"

#include <gtest/gtest.h>

#include "cluster/feed/timing.h"
#include "core/coding/air.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

Scenario scenario_of(std::uint32_t budget, std::uint32_t segment_ms, std::uint32_t spread_ms = 0) {
  Scenario scenario{.segments = 3, .segment_ms = segment_ms, .deadline_ms = 4000, .budget = budget};
  scenario.spread_ms = spread_ms;
  return scenario;
}

TEST(FeedSchedule, BundlesCoverEverySlotOnceAndLeaveAtLeastTheLeadBeforeTheirAirTime) {
  Scenario windows = scenario_of(1000, 1000, 750);
  windows.air = AirWindows{.period_ms = 80, .on_ms = 20};
  for (const Scenario& scenario :
       {scenario_of(2500, 1000), scenario_of(1, 4000), scenario_of(77, 50, 3000),
        scenario_of(1022, 1000, 750), scenario_of(50'000, 100), windows}) {
    const FeedSchedule schedule(scenario);
    for (SlotNumber slot = 0; slot < schedule.end();) {
      const Range bundle = schedule.bundle_of(slot);
      ASSERT_EQ(bundle.begin, slot);
      ASSERT_EQ(schedule.bundle_of(bundle.end - 1), bundle);
      ASSERT_EQ(schedule.segment_of(bundle.end - 1), schedule.segment_of(slot));
      ASSERT_LT(schedule.send_time(bundle.end - 1) - schedule.send_time(slot), kBundlePeriod);
      ASSERT_LT(bundle.size() * scenario.packet_bytes, 300'000);
      ASSERT_GE(schedule.air_time(slot) - schedule.send_time(slot), schedule.lead());
      ASSERT_EQ(schedule.next_to_send(schedule.send_time(slot)), bundle.end);
      slot = bundle.end;
    }
  }
}

TEST(FeedSchedule, EveryStreamLeavesEarlyEnoughToOutlastACutThatExcusesNothing) {
  for (const Scenario& scenario : {scenario_of(25'000, 1000), scenario_of(50'000, 100)}) {
    const FeedSchedule schedule(scenario);
    EXPECT_EQ(schedule.air_time(0) - schedule.send_time(0), kLead);
    EXPECT_GT(schedule.lead(), kShortestCut);
  }
}

TEST(FeedSchedule, ABlockHasLeftTheWholeLeadBeforeItOpensHoweverShortTheDeadline) {
  const FeedSchedule schedule(scenario_of(100, 60'000));
  const Duration opening = schedule.timeline().opening(0);
  EXPECT_EQ(opening, 4s);
  EXPECT_EQ(schedule.send_time(100), opening - kLead);
  EXPECT_EQ(schedule.next_to_send(opening - kLead - 1ns), 100);
  EXPECT_TRUE(schedule.is_in_good_time(99, opening));
  EXPECT_FALSE(schedule.is_in_good_time(99, opening + 1ns));
}

TEST(FeedSchedule, TellsTheSlotsAndSegmentsFromTheTime) {
  const FeedSchedule schedule(scenario_of(100, 1000, 500));
  EXPECT_EQ(schedule.next_to_send(-1h), 0);
  EXPECT_EQ(schedule.next_to_send(1015ms - kLead), 102);
  EXPECT_EQ(schedule.next_to_send(1h), 300);
  EXPECT_EQ(schedule.oldest_on_air(1499ms), 0);
  EXPECT_EQ(schedule.oldest_on_air(1500ms), 1);
  EXPECT_EQ(schedule.oldest_on_air(3500ms), 3);
}

TEST(FeedSchedule, OnlyWholeBundlesOfTheRunFitThoughTheirPacketsMayDifferInSize) {
  const FeedSchedule schedule(scenario_of(100, 1000));
  const std::string packet(slot_bytes(1000), 'x');
  EXPECT_TRUE(schedule.fits({2, {packet, ""}}));
  EXPECT_TRUE(schedule.fits({2, {packet, packet.substr(600)}}));
  EXPECT_FALSE(schedule.fits({1, {packet, packet}}));
  EXPECT_FALSE(schedule.fits({2, {packet}}));
  EXPECT_FALSE(schedule.fits({2, {packet, packet + 'x'}}));
  EXPECT_FALSE(schedule.fits({300, {packet, packet}}));
}

}  // namespace
}  // namespace layercast
