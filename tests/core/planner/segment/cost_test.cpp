#include "core/planner/segment/cost.h"

#include <gtest/gtest.h>

#include "core/planner/run/smallest_budget.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

// S180
TEST(SegmentCost, MissingARenditionThatIsSmallerThanTheOneBelowGainsNothing) {
  Scenario scenario = one_group({50, 10}, independent(0.1), 200);
  scenario.video.streams[0].renditions = true;
  scenario.groups[0].target_layer = 1;
  const Problem problem(scenario);
  Policy policy = first_policy(problem, {{}, Profile::even(2)});
  policy.goal = Goal::kBitrate;
  SegmentCost cost(policy, scenario.video.sizes[0]);
  cost.set(0, 0, 200);
  cost.set(1, 0, 0);
  EXPECT_GE(cost.total(), 0);
  EXPECT_NEAR(cost.missed(), 0, 1e-6);
}

}  // namespace
}  // namespace layercast
