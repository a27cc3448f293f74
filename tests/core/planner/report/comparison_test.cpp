#include "core/planner/report/comparison.h"

#include <gtest/gtest.h>

#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(Comparison, LayersNeedLessThanSimulcastAndCarryMoreThanOneStream) {
  const Planner planner(example("kestrel-arena", {"spread_ms=0"}));
  const std::vector<Comparison> rows = compare(planner, assess(planner));
  ASSERT_EQ(rows.size(), 8);
  EXPECT_GE(rows[0].worst_success, 0.995);
  EXPECT_NEAR(rows[1].mean_kbps, 1720, 15);
  EXPECT_GT(*rows[2].min_budget, 2500);
  EXPECT_NEAR(*rows[3].min_budget, 2206, 15);
  EXPECT_LT(*rows[4].min_budget, *rows[0].min_budget);
  // Its worst phone fails twice as often as `plan_for` allows.
  EXPECT_NEAR(*rows[4].worst_success, 0.99, 0.0005);
}

Scenario near_and_far(std::uint32_t budget) {
  Scenario scenario = one_group({10, 40}, {TimedBursts{{0.02, 0.1}, 20}}, budget);
  scenario.groups.push_back({"far", 10'000, 10'000, 1, 1, fades(0.3, 60)});
  scenario.coding.scheme = Scheme::kSystematic;
  return scenario;
}

TEST(Comparison, SimulcastSpendsItsSpareSlotsOnTheBitrate) {
  const Planner planner(near_and_far(160));
  const Comparison simulcast = compare(planner, assess(planner))[3];
  EXPECT_GE(simulcast.worst_success, 0.995);
  EXPECT_GT(simulcast.mean_kbps, 0.98 * 50 * 16 * 8 / 1000);
}

TEST(Comparison, FindsEverySmallestBudgetOnTheChannelsThatThePlannerWasToldOf) {
  Scenario scenario = near_and_far(160);
  assume_independent(scenario);
  const Planner told(scenario);
  const Planner believed(as_assumed(scenario));
  const std::vector<Comparison> rows = compare(told, assess(told));
  const std::vector<Comparison> same = compare(believed, assess(believed));
  for (std::size_t row = 0; row < rows.size(); ++row) {
    EXPECT_EQ(rows[row].min_budget, same[row].min_budget) << rows[row].name;
    EXPECT_EQ(rows[row].wins_at_overhead, same[row].wins_at_overhead) << rows[row].name;
  }
  EXPECT_LT(rows[1].worst_success, same[1].worst_success);
}

TEST(Comparison, SimulcastOfTinySparseLayersNeedsAboutWhatItsStreamsNeedAlone) {
  Scenario scenario = one_group({1, 2}, {IndependentLoss{{0.4, 0.4}}}, 6);
  scenario.coding = {.scheme = Scheme::kSystematic, .density = {0.1, 0.1}};
  Group base_only = scenario.groups[0];
  base_only.first_phone = base_only.phones;
  base_only.target_layer = 1;
  scenario.groups.push_back(base_only);

  const Planner planner(scenario);
  const std::vector<Comparison> rows = compare(planner, assess(planner));
  ASSERT_TRUE(rows[3].min_budget);
  EXPECT_GT(*rows[3].min_budget, *rows[1].min_budget);
  EXPECT_LT(*rows[3].min_budget, 2 * *rows[1].min_budget);
}

}  // namespace
}  // namespace layercast
