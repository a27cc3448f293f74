#include "core/planner/report/smaller_crowd.h"

#include <gtest/gtest.h>

#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

Scenario crowd_of(std::uint32_t phones, const LossModel& loss, std::uint32_t budget) {
  Scenario scenario = one_group({20}, loss, budget);
  scenario.segments = 100;
  scale_phones(scenario, phones);
  return scenario;
}

TEST(SmallerCrowd, KeepsEnoughOutcomesAndItsOwnPlansRunNoRisk) {
  Scenario scenario = crowd_of(1'000'000, fades(0.1, 20), 60);
  const std::optional<std::uint32_t> crowd = smaller_crowd(Planner(scenario));
  ASSERT_TRUE(crowd);
  EXPECT_GE(*crowd * scenario.segments, 40'000U);
  EXPECT_LE(*crowd, 1000U);
  scale_phones(scenario, *crowd);
  EXPECT_LT(assess(Planner(scenario)).risk, 1e-4);
  EXPECT_FALSE(smaller_crowd(Planner(scenario)));
}

TEST(SmallerCrowd, IsLargerWhereTheShareLiesNearThePromise) {
  // With these packets, 20 of 27 come through in 99.61% of the segments.
  Scenario scenario = crowd_of(10'000'000, independent(0.1), 27);
  scenario.coding.packets = {27};
  const auto crowd_for = [&](double promise) {
    scenario.promise = scenario.plan_for = promise;
    return smaller_crowd(Planner(scenario)).value();
  };
  EXPECT_LE(crowd_for(0.99), 1000U);
  EXPECT_GE(crowd_for(0.996), 10'000U);
  EXPECT_LE(crowd_for(0.999), 5000U);  // It is surely broken.
}

TEST(SmallerCrowd, IsNotNamedWhereThePlannerCannotTell) {
  Scenario scenario = crowd_of(1'000'000, independent(0.1), 60);
  scenario.events = {{.at_s = 1, .for_s = 5, .groups = {0}, .loss = independent(0.5)}};
  EXPECT_FALSE(smaller_crowd(Planner(scenario)));
  EXPECT_FALSE(smaller_crowd(Planner(crowd_of(1'000'000, trace_with_outage(3), 60))));
}

}  // namespace
}  // namespace layercast
