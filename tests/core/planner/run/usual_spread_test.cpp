#include "core/planner/run/usual_spread.h"

#include <gtest/gtest.h>

#include "core/planner/scenarios.h"

namespace layercast {
namespace {

std::uint32_t spread_with(const std::vector<std::string>& settings) {
  const Scenario scenario = example("kestrel-arena", settings);
  return usual_spread_ms(Problem(scenario));
}

TEST(UsualSpread, LeavesACheapPhone50MsOrAQuarterOfAShortDeadline) {
  EXPECT_EQ(spread_with({}), 950);
  EXPECT_EQ(spread_with({"deadline_ms=3000"}), 2950);
  EXPECT_EQ(spread_with({"deadline_ms=100"}), 75);
  EXPECT_EQ(spread_with({"deadline_ms=3000", "segment_ms=20"}), 2000);
}

TEST(UsualSpread, LeavesMoreForMoreWorkUpToAQuarterOfTheDeadline) {
  const std::string dense = "coding.scheme=systematic";
  const std::uint32_t large = spread_with({dense, "video.layer_packets=[50, 100, 200, 1500]"});
  EXPECT_LT(large, 950);
  EXPECT_GT(large, 750);
  EXPECT_GT(spread_with({"video.layer_packets=[50, 100, 200, 1500]"}), large);
  EXPECT_EQ(spread_with({dense, "video.layer_packets=[50, 100, 200, 4000]"}), 750);
}

}  // namespace
}  // namespace layercast
