#include "cluster/receiver/timetable.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(Timetable, AHostReportsOnlySegmentsThatHaveYetToBegin) {
  const Scenario scenario{.segments = 30};
  EXPECT_EQ(first_segment_after(scenario, -1ns), 0);
  EXPECT_EQ(first_segment_after(scenario, 0s), 1);
  EXPECT_EQ(first_segment_after(scenario, 4500ms), 5);
  EXPECT_EQ(first_segment_after(scenario, 1000h), 30);
}

TEST(Timetable, AnInstantIsInOneTurnHoweverLongTheDeadline) {
  const Scenario scenario{.segment_ms = 100, .deadline_ms = 1000};
  EXPECT_EQ(turn_of(scenario, 3).from, 400ms);
  EXPECT_EQ(turn_of(scenario, 3).to, 500ms);
  EXPECT_EQ(turn_of(scenario, 4).from, 500ms);
}

TEST(Timetable, ASpreadMovesATurnButNeverWidensIt) {
  for (const std::uint32_t deadline_ms : {200, 1000, 1500, 8000}) {
    Scenario scenario{.segment_ms = 1000, .deadline_ms = deadline_ms};
    const Interval plain = turn_of(scenario, 5);
    scenario.spread_ms = longest_spread_ms(deadline_ms, scenario.segment_ms);
    const Interval spread = turn_of(scenario, 5);
    EXPECT_EQ(spread.to - spread.from, plain.to - plain.from);
    EXPECT_LE(spread.from, scenario.times().block_end(5));
    EXPECT_GT(spread.to, scenario.times().block_end(5));
  }
}

TEST(Timetable, PhonesHaveAtLeastAFramesTimeAndTheTurnLiesWithinIt) {
  for (const std::uint32_t deadline_ms : {200, 1000, 8000}) {
    Scenario scenario{.segment_ms = 1000, .deadline_ms = deadline_ms};
    scenario.spread_ms = longest_spread_ms(deadline_ms, scenario.segment_ms);
    EXPECT_EQ(scenario.times().opening(5), deadline_ms == 200 ? 5200ms : 6000ms);
    EXPECT_LE(scenario.times().opening(5), turn_of(scenario, 5).from);
  }
}

TEST(Timetable, ReceiversTakeTurnsOnlyIfTheyCouldCostEachOtherTheMargin) {
  EXPECT_EQ(waves_for({.spread_ms = 950}, 2, 32), 1);
  EXPECT_EQ(waves_for({.spread_ms = 950}, 33, 32), 1);
  EXPECT_EQ(waves_for({.spread_ms = 950}, 2400, 6), 400);
  EXPECT_EQ(waves_for({.spread_ms = 950}, 40, 0.5), 40);
  EXPECT_EQ(waves_for({.spread_ms = 750}, 40, 1), 5);
  EXPECT_EQ(waves_for({.spread_ms = 0}, 40, 1), 1);
}

TEST(Timetable, WavesAreEvenAndNoReceiverIsAlwaysLast) {
  const Scenario scenario;
  std::map<Duration, int> receivers;
  std::set<Duration> of_one;
  for (std::uint32_t i = 0; i < 40; ++i) {
    ++receivers[wave_delay(scenario, 4, i, 7)];
    of_one.insert(wave_delay(scenario, 4, 7, i));
  }
  EXPECT_EQ(receivers, (std::map<Duration, int>{{0ms, 10}, {200ms, 10}, {400ms, 10}, {600ms, 10}}));
  EXPECT_EQ(of_one.size(), 4);
}

TEST(Timetable, TheReceiversOfOneGroupDoNotFollowEachOther) {
  for (const std::uint32_t waves : {40, 200, 401, 5000}) {
    std::set<Duration> delays;
    for (std::uint32_t number = 0; number < waves / 10; ++number)
      delays.insert(wave_delay({}, waves, number, 7));
    EXPECT_EQ(delays.size(), waves / 10);
    const auto are_near = [&](Duration a, Duration b) { return b - a < 3 * (800'000us / waves); };
    EXPECT_EQ(std::ranges::adjacent_find(delays, are_near), delays.end()) << waves;
  }
}

TEST(Timetable, BetweenADeadlineAndTheNextTurnNobodyIsNeeded) {
  const Scenario scenario{.segment_ms = 1000, .deadline_ms = 200};
  EXPECT_EQ(turn_of(scenario, 0).to, 1200ms);
  EXPECT_EQ(turn_of(scenario, 1).from, 2000ms);
}

}  // namespace
}  // namespace layercast
