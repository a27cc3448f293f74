#include "core/planner/video/cap_choice.h"

#include <gtest/gtest.h>

#include "core/planner/measures.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/problem.h"
#include "core/planner/scenarios.h"
#include "core/scenario/cap.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

// The peak has 120 source packets of the run's 690.
Scenario capped_peak(std::uint32_t budget) {
  Scenario scenario = one_group({10, 20}, independent(0.1), budget);
  scenario.segments = 20;
  scenario.video.sizes.resize(scenario.segments, scenario.video.sizes[0]);
  for (std::uint32_t& bytes : scenario.video.sizes[7]) bytes *= 4;
  scenario.video.capped = true;
  return scenario;
}

TEST(CapChoice, EverySegmentKeepsThePromiseAtTheSmallestBudget) {
  const Scenario scenario = capped_peak(min_budget(capped_peak(1)).value());
  EXPECT_LT(scenario.budget, 120U);
  EXPECT_TRUE(must_refuse(Planner(capped_peak(scenario.budget - 2))));
  const Planner planner(scenario);
  ASSERT_FALSE(must_refuse(planner));
  EXPECT_GE(trimmed_by_cap(planner.scenario()).value().bytes_kept, 0.95);
  for (const SizeClass& each : size_classes(planner.scenario())) {
    EXPECT_LE(least_worst_failure(planner.scenario(), plan_of(planner, each.segment).allocation,
                                  scenario.groups[0]),
              1 - scenario.plan_for);
  }
}

TEST(CapChoice, ALargerBudgetCutsLessAndHasTheSameSmallestBudget) {
  const Planner tight(capped_peak(125));
  const Planner ample(capped_peak(200));
  EXPECT_EQ(trimmed_by_cap(tight.scenario()).value().segments, 1U);
  EXPECT_GT(trimmed_by_cap(tight.scenario()).value().bytes_kept, 0.96);
  EXPECT_EQ(trimmed_by_cap(ample.scenario()).value().segments, 0U);
  EXPECT_GT(cap_of(ample).value().slots, slots_that_cut_nothing(ample.scenario()));
  EXPECT_EQ(assess(tight).min_budget, min_budget(capped_peak(1)));
}

TEST(CapChoice, LeavesASmallCrowdSlotsAgainstBadLuck) {
  Scenario scenario = one_group({100}, independent(0.1), 100);
  scenario.groups[0].phones = 10;
  scenario.video.capped = true;
  scenario.video.keep_bytes = 0.5;
  const Planner planner(scenario);
  EXPECT_LE(assess(planner).risk, 1.25 * kAcceptedRisk);
  EXPECT_GT(trimmed_by_cap(planner.scenario()).value().bytes_kept, 0.7);
}

TEST(CapChoice, ATowerCutsAndPlansAsTheOperatorDid) {
  const Planner planner(capped_peak(125));
  const RunSettings stored = parse_run_settings(
      serialize(RunSettings{.scenario = planner.scenario(), .planner_hint = planner.hint()}));
  EXPECT_TRUE(stored.scenario.video.cap == planner.scenario().video.cap);
  const Planner joined(stored.scenario, stored.planner_hint);
  EXPECT_EQ(plan_of(joined, 7).allocation.schedule, plan_of(planner, 7).allocation.schedule);
}

}  // namespace
}  // namespace layercast
