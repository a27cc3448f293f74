#include "core/planner/probability/run_risk.h"

#include <gtest/gtest.h>

#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(Risk, IsABinomialTailForEqualSeats) {
  const Scenario scenario = one_group({1}, independent(0), 1);
  const Group group{.phones = 10, .target_layer = 1};
  // More than 3 failures in 300 tries.
  EXPECT_NEAR(run_risk(scenario, group, {.mean = 0.005, .worst = 0.005}), 0.06517, 1e-4);
  EXPECT_NEAR(run_risk(scenario, group, {.mean = 0.02, .worst = 0.02}), 0.85149, 1e-4);
}

TEST(Risk, OneSegmentThatFailsEveryoneBreaksAShortRun) {
  const Scenario scenario = one_group({1}, independent(0), 1);
  EXPECT_NEAR(run_risk(scenario, scenario.groups[0],
                       {.mean = 0.004, .worst = 0.004, .clumps{{.fraction = 1, .share = 1}}}),
              0.113, 0.002);
}

TEST(Risk, OnePhoneInALongBadStretchOfATraceBreaksASmallGroup) {
  // 30 s of 6,000 are lost. A run of 60 s overlaps them by the 12 s that 20 phones can bear from 66
  // of the offsets, so some phone does with chance 1 - (1 - 66 / 6000)^20.
  std::vector<std::uint8_t> lost(60'000);
  std::fill_n(lost.begin(), 300, 1);
  Scenario scenario =
      one_group({10}, {TraceReplay{{std::make_shared<const LossTrace>(lost)}, 100}}, 20);
  scenario.segments = 60;
  scenario.spread_ms = 0;
  scenario.groups[0].phones = 20;
  scenario.coding.packets = {20};
  EXPECT_NEAR(assess(Planner(scenario)).risk, 0.198, 0.025);
}

TEST(Risk, TheCellsFadesCountOnceForAllGroups) {
  LossModel loss = independent(0);
  loss.cell_fades = {0.1, 100};
  Scenario scenario = one_group({10}, loss, 20);
  scenario.coding.packets = {20};
  const double alone = assess(Planner(scenario)).risk;
  scenario.groups.push_back(scenario.groups[0]);
  scenario.groups[1].first_phone = scenario.groups[0].phones;
  EXPECT_GT(alone, 0.01);
  EXPECT_NEAR(assess(Planner(scenario)).risk, alone, 0.1 * alone);
}

TEST(Risk, ASmallGroupGetsMorePacketsAtTheCostOfBitrate) {
  Scenario scenario = example("tight-cell", {"coding.scheme=systematic"});
  const Assessment large = assess(Planner(scenario));
  scenario.groups.back().phones = 8;
  const Assessment small = assess(Planner(scenario));
  EXPECT_GT(small.limiting.allocation.layers[0].packets,
            large.limiting.allocation.layers[0].packets);
  EXPECT_LE(small.risk, kAcceptedRisk);
  EXPECT_GT(small.risk, kAcceptedRisk / 30);
}

TEST(Risk, FallsAsFarAsTheBudgetAllows) {
  Scenario scenario = one_group({20, 40}, fades(0.2, 60), 1);
  scenario.groups[0].phones = 5;
  const std::uint32_t smallest = *assess(Planner(scenario)).min_budget;
  double risk = 1;
  for (const double room : {1.0, 1.2, 1.6}) {
    scenario.budget = room * smallest;
    const Assessment assessment = assess(Planner(scenario));
    EXPECT_LT(assessment.risk, risk / 2);
    risk = assessment.risk;
  }
}

}  // namespace
}  // namespace layercast
