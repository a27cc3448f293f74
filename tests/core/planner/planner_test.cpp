#include "core/planner/planner.h"

#include <gtest/gtest.h>

#include <cmath>
#include <thread>

#include "core/base/parallel.h"
#include "core/planner/measures.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"
#include "core/planner/segment/profile.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

Packets packets_of(std::span<const LayerAllocation> layers) {
  Packets packets;
  for (const LayerAllocation& layer : layers) packets.push_back(layer.packets);
  return packets;
}

TEST(Planner, GivesTheSamePlansInAnyOrderOnAnyThreadWithOrWithoutAHint) {
  Scenario scenario = one_group({20, 40}, fades(0.2, 80), 300);
  scenario.video.streams[0].variation = 0.3;
  const Planner alone(scenario);
  const Planner shared(alone.scenario(), alone.hint());
  std::vector<Plan> plans(6);
  {
    std::vector<std::jthread> threads;
    for (std::uint32_t segment = plans.size(); segment-- > 0;) {
      threads.emplace_back([&, segment] { plans[segment] = plan_of(shared, segment); });
    }
  }
  for (std::uint32_t segment = 0; segment < plans.size(); ++segment) {
    EXPECT_EQ(plans[segment], plan_of(alone, segment));
    EXPECT_EQ(parse_plan(serialize(plans[segment])), plans[segment]);
  }
  EXPECT_NE(plans[0].allocation, plans[1].allocation);
}

TEST(Planner, FindsTheSamePolicyWithAnyNumberOfThreads) {
  Scenario scenario = one_group({8, 16}, fades(0.1, 30), 60);
  scenario.groups.push_back({"far", 10'000, 10'000, 1, 1, independent(0.3)});
  scenario.video.streams[0].variation = 0.2;
  const std::size_t threads = use_threads(1);
  const std::string alone = Planner(scenario).hint();
  use_threads(5);
  EXPECT_EQ(Planner(scenario).hint(), alone);
  use_threads(threads);
}

TEST(Planner, PromisesAPlanForSizesThatItForesawOrThatKeepThePromisesAlone) {
  Scenario scenario = one_group({10, 20}, fades(0.1, 20), 70);
  scenario.segments = 1000;
  scenario.video.sizes.resize(scenario.segments, scenario.video.sizes[0]);
  scenario.video.sizes[7][1] = 1600;
  scenario.shed_peaks = true;
  const Planner planner(scenario);
  const Plan peak = planner.promised_plan(1, 7, read_layers(scenario, 7)).value();
  EXPECT_EQ(peak, plan_of(planner, 7));
  EXPECT_EQ(layers_sent(peak.allocation), 1);

  const Plan other = planner.promised_plan(1, 0, std::vector{Bytes(100), Bytes(500)}).value();
  EXPECT_LE(least_worst_failure(planner.scenario(), other.allocation, scenario.groups[0]),
            1 - scenario.plan_for);
  // It would fit, but fail too often.
  const std::vector too_large{Bytes(160), Bytes(800)};
  EXPECT_FALSE(planner.promised_plan(1, 0, too_large));
  scenario.best_effort = true;
  EXPECT_TRUE(Planner(scenario).promised_plan(1, 0, too_large));
}

// A compiler, a library or an instruction set that changed one bit of the arithmetic would show.
TEST(Planner, ItsArithmeticIsPinned) {
  Scenario scenario = one_group({20, 40}, {TimedBursts{{0.1, 0.2}, 80}}, 180);
  scenario.coding.scheme = Scheme::kSystematic;
  const Plan plan = plan_of(Planner(scenario));
  EXPECT_EQ(plan.allocation.layers[0].packets, 62);
  EXPECT_EQ(plan.predicted[0], 0x1.ff23778506e59p-1) << std::hexfloat << plan.predicted[0];
}

TEST(Planner, FasterCodesCostNoBudgetAndAQuarterPercentOfBitrateAtMost) {
  for (const auto& [name, times_less_work] : {std::pair{"kestrel-arena", 40}, {"tight-cell", 8}}) {
    const Assessment chosen = assess(Planner(example(name)));
    const Assessment dense = assess(Planner(example(name, {"coding.scheme=systematic"})));
    EXPECT_EQ(chosen.min_budget, dense.min_budget);
    EXPECT_GE(chosen.mean_kbps, 0.9975 * dense.mean_kbps);
    EXPECT_LT(work_of(chosen) * times_less_work, work_of(dense));
  }
}

TEST(Planner, GivesLargeCrowdsOfAnySizeTheSamePlan) {
  const auto allocation_for = [](const std::string& name, std::uint32_t phones) {
    return plan_of(Planner(example(name, {}, phones))).allocation;
  };
  for (const std::string name : {"kestrel-arena", "same-average"}) {
    const Allocation for_a_million = allocation_for(name, 1'000'000);
    for (const std::uint32_t phones : {40'000, 123'457, 850'000}) {
      EXPECT_TRUE(allocation_for(name, phones) == for_a_million) << name << " for " << phones;
    }
  }
}

TEST(Planner, SendsTheCodeThatTheScenarioNames) {
  Scenario scenario = one_group({30, 60}, independent(0.1), 400);
  scenario.coding = {.scheme = Scheme::kPlain, .field = Field::kBinary, .density{0.5, 0.25}};
  const Allocation allocation = plan_of(Planner(scenario)).allocation;
  EXPECT_EQ(allocation.layers[0].code, LayerCode(RandomCode{Field::kBinary, 0, 0.5}));
  EXPECT_EQ(allocation.layers[1].code, LayerCode(RandomCode{Field::kBinary, 0, 0.25}));
}

TEST(Planner, EvaluatesOwnPacketsThatBreakAPromiseAndDoesNotRefuseThem) {
  Scenario scenario = one_group({250}, independent(0.2), 2500);
  scenario.coding.packets = {334};
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  EXPECT_FALSE(assessment.feasible);
  EXPECT_FALSE(must_refuse(planner));
  EXPECT_EQ(assessment.limiting.allocation.layers[0].packets, 334);
  EXPECT_NEAR(assessment.groups[0].worst_success, 1 - 0.009085, 1e-6);
  EXPECT_EQ(assessment.groups[0].worst_certainty, Certainty::kExact);
}

TEST(Planner, NeedsNoRepairWithoutLoss) {
  const Assessment assessment = assess(Planner(one_group({5, 1, 9}, independent(0), 15)));
  EXPECT_EQ(assessment.min_budget, 15);
  EXPECT_EQ(assessment.groups[0].worst_success, 1);
  EXPECT_EQ(assessment.risk, 0);
}

TEST(Planner, GivesAnEmptyLayerNothingUnlessAllAreEmpty) {
  EXPECT_EQ(
      packets_of(plan_of(Planner(one_group({0, 8, 0}, independent(0.1), 20))).allocation.layers),
      (Packets{0, 20, 0}));
  const Planner empty(one_group({0, 0}, independent(0.1), 20));
  EXPECT_EQ(packets_of(plan_of(empty).allocation.layers), (Packets{20, 0}));
  EXPECT_TRUE(assess(empty).feasible);
}

TEST(Planner, APhoneMustHearAHeaderToKnowThatItsLayersAreEmpty) {
  Scenario scenario = one_group({0, 1}, independent(0.4), 6);
  scenario.groups[0].target_layer = 1;
  const Planner planner(scenario);
  EXPECT_EQ(assess(planner).min_budget, 6);
  const Plan plan = plan_of(planner);
  EXPECT_LE(plan.predicted[0], 1 - std::pow(0.4, 6));
  EXPECT_GE(plan.predicted[0], scenario.plan_for);
  EXPECT_EQ(parse_plan(serialize(plan)), plan);
}

TEST(Planner, WithTooSmallABudgetKeepsThePromisesOfTheLowerLayers) {
  const Assessment assessment = assess(Planner(example("tight-cell", {"budget=500"})));
  EXPECT_FALSE(assessment.feasible);
  EXPECT_LT(assessment.groups[0].worst_success, 0.5);
  for (const std::size_t group : {1, 2, 3}) {
    EXPECT_GT(assessment.groups[group].worst_success, 0.994);
  }
}

TEST(Planner, AGroupThatHearsNothingCostsTheOthersNothing) {
  const Assessment assessment = assess(Planner(example("tight-cell", {"group.concourse.loss=1"})));
  for (const std::size_t group : {0, 1, 2}) {
    EXPECT_GT(assessment.groups[group].worst_success, 0.994);
  }
}

TEST(Planner, AssumingIndependentLossLetsTheBurstyGroupFall) {
  Scenario scenario = example("same-average");
  assume_independent(scenario);
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  EXPECT_TRUE(assessment.feasible);
  EXPECT_GE(assessment.groups[1].worst_success, 0.995);
  EXPECT_LT(assessment.with_bursts->groups[1].mean_success, 0.98);
  EXPECT_LT(plan_of(planner).predicted[1], 0.98);
}

}  // namespace
}  // namespace layercast
