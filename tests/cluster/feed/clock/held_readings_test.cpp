#include "cluster/feed/clock/held_readings.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace layercast {
namespace {

using namespace std::chrono_literals;
using Times = std::vector<Duration>;

class HeldReadingsTest : public testing::Test {
 protected:
  static constexpr std::size_t kHost = 2;

  void ask(Duration now) { readings.hold({kHost, {Instant(), now}}); }
  // Returns the bounds of the readings that it lets go.
  Times hear(Duration asked, Duration lead = {}, std::size_t tower = 0) {
    const std::vector<HeldReadings::Held> given = readings.hear(tower, asked, asked + lead, asked);
    Times times(given.size());
    std::ranges::transform(given, times.begin(),
                           [](const auto& held) { return held.reading.at_most; });
    return times;
  }

  HeldReadings readings;
};

TEST_F(HeldReadingsTest, OneTowerThatAgreesLetsGoWhatCameBeforeItWasAsked) {
  ask(1s);
  ask(2s);
  EXPECT_EQ(hear(1s, 5s), Times{});
  EXPECT_EQ(hear(1s), Times{1s});
  EXPECT_EQ(hear(2s, -5s), Times{2s});
}

TEST_F(HeldReadingsTest, NoSilenceOfTheTowersStandsForTheirWord) {
  for (Duration now = 1s; now <= 60s; now += 1s) ask(now);
  EXPECT_EQ(hear(60s, 3s), Times{});
  EXPECT_EQ(hear(60s), (Times{58s, 59s, 60s}));
}

TEST_F(HeldReadingsTest, AReadingDoesNotOutliveItsLink) {
  ask(1s);
  readings.forget(kHost);
  EXPECT_EQ(hear(1s), Times{});
}

TEST_F(HeldReadingsTest, ASecondTowerIsHeardUntilItIsLost) {
  hear(0s, {}, 1);
  ask(1s);
  EXPECT_EQ(hear(1s), Times{});
  EXPECT_TRUE(readings.awaits_a_second_tower());
  EXPECT_EQ(hear(1s, {}, 1), Times{1s});
  ask(2s);
  EXPECT_EQ(hear(2s), Times{});
  EXPECT_EQ(hear(2400ms), Times{2s});
  ask(3s);
  EXPECT_EQ(hear(3s), Times{3s});
}

TEST_F(HeldReadingsTest, ATowerThatIsAheadHoldsReadingsUntilTheMembersHaveVoted) {
  ask(1s);
  EXPECT_EQ(hear(1s, 3s, 1), Times{});
  EXPECT_EQ(hear(1s), Times{});
  EXPECT_EQ(hear(2s), Times{});
  EXPECT_EQ(hear(2400ms), Times{1s});
}

}  // namespace
}  // namespace layercast
