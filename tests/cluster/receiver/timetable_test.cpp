#include "cluster/receiver/timetable.h"

#include <gtest/gtest.h>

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

TEST(Timetable, AReceiverOfMorePhonesLooksMoreOftenAtABlockThatIsOnAir) {
  const Scenario scenario{.spread_ms = 750};
  const auto early_looks = [&](std::uint32_t phones) {
    int looks = 0;
    for (Duration now = next_look(scenario, phones, 3, {}); now <= scenario.times().block_end(3);
         now = next_look(scenario, phones, 3, now)) {
      EXPECT_GT(now, scenario.start_of(3));
      ++looks;
    }
    return looks;
  };
  EXPECT_EQ(early_looks(1), 1);
  EXPECT_EQ(next_look(scenario, 1, 3, {}), scenario.times().block_end(3) - kLastEarlyLook);
  EXPECT_EQ(early_looks(30'000), looks_per_block(30'000) - 1);
  EXPECT_GT(early_looks(30'000), 3);
}

TEST(Timetable, BetweenADeadlineAndTheNextTurnNobodyIsNeeded) {
  const Scenario scenario{.segment_ms = 1000, .deadline_ms = 200};
  EXPECT_EQ(turn_of(scenario, 0).to, 1200ms);
  EXPECT_EQ(turn_of(scenario, 1).from, 2000ms);
}

}  // namespace
}  // namespace layercast
