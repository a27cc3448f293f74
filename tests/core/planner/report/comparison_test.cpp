#include "core/planner/report/comparison.h"

#include <gtest/gtest.h>

#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(Comparison, LayersNeedLessThanSimulcastAndCarryMoreThanOneStream) {
  const Planner planner(example("kestrel-arena", {"spread_ms=0"}));
  const std::vector<Comparison> rows = compare(planner, assess(planner));
  ASSERT_EQ(rows.size(), 6);
  EXPECT_GE(rows[0].worst_success, 0.995);
  EXPECT_NEAR(rows[1].mean_kbps, 1720, 15);
  EXPECT_GT(*rows[2].min_budget, 2500);
  EXPECT_NEAR(*rows[3].min_budget, 2206, 15);
  EXPECT_LT(*rows[4].min_budget, *rows[0].min_budget);
  EXPECT_LT(rows[4].worst_success, 0.99);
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
