#include "core/planner/search/schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/planner/scenarios.h"

namespace layercast {
namespace {

using ::testing::ElementsAre;

// For layers of 2 and 4 source packets.
std::vector<std::uint8_t> schedule_of(const std::vector<LayerDesign>& layers, std::uint32_t budget,
                                      Spread spread = {}) {
  const Scenario scenario = one_group({2, 4}, independent(0), budget);
  const Problem problem(scenario, scenario.video.sizes[0], std::array{0.01});
  return allocate(problem, {layers}, UsedSlots::evenly({scenario.timing(), spread, 2000}, budget))
      .schedule;
}

TEST(Schedule, SpreadsEachLayerEvenly) {
  EXPECT_THAT(schedule_of({{.rate = 1}, {.rate = 1.5}}, 8), ElementsAre(2, 1, 2, 2, 2, 1, 2, 2));
}

TEST(Schedule, PutsLowerTiersOutermostAtTheEnds) {
  EXPECT_THAT(
      schedule_of({{.rate = 3, .order{.ends = 1}}, {.rate = 1.5, .order{.ends = 0.25, .tier = 1}}},
                  12),
      ElementsAre(1, 1, 2, 2, 1, 2, 2, 1, 2, 2, 1, 1));
}

TEST(Schedule, KeepsARunTogether) {
  EXPECT_THAT(schedule_of({{.rate = 2, .order{.run = 1}}, {.rate = 1}}, 8),
              ElementsAre(2, 1, 1, 2, 2, 1, 1, 2));
}

TEST(Schedule, GivesALayerThatGoesByTimeMoreOfTheThinHeadAndTail) {
  const std::vector<std::uint8_t> schedule =
      schedule_of({{.rate = 100, .order{.by_time = 1}}, {.rate = 50}}, 400, {500});
  const auto base_packets = [&](int from, int to) {
    return std::count(&schedule[from], &schedule[to], 1);
  };
  EXPECT_NEAR(base_packets(0, 100), 58, 1);
  EXPECT_NEAR(base_packets(100, 300), 84, 2);
}

TEST(Schedule, ApportionsWholePacketsAndNoneToALayerWithoutAShare) {
  EXPECT_THAT(apportion(std::array{1.0, 0.0, 2.5}, 10), ElementsAre(3, 0, 7));
  EXPECT_THAT(apportion(std::array{0.0, 0.0}, 4), ElementsAre(4, 0));
}

}  // namespace
}  // namespace layercast
