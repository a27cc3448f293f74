#include "core/planner/planner.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <thread>

#include "core/planner/assessment.h"
#include "core/planner/headroom.h"
#include "core/planner/risk.h"
#include "core/planner/scenarios.h"
#include "core/planner/schedule.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

Plan plan_of(const Planner& planner, std::uint32_t segment = 0) {
  return planner.plan(1, segment, read_layers(planner.scenario(), segment));
}

double work_of(const Assessment& assessment) {
  return std::accumulate(assessment.mean_multiply_adds.begin(), assessment.mean_multiply_adds.end(),
                         0.0);
}

TEST(Planner, GivesTheSamePlansInAnyOrderOnAnyThreadWithOrWithoutAHint) {
  Scenario scenario = one_group({20, 40}, fades(0.2, 80), 300);
  scenario.video.variation = 0.3;
  const Planner alone(scenario);
  const Planner shared(scenario, alone.hint());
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

// A compiler, a library or an instruction set that changed one bit of the arithmetic would show.
TEST(Planner, ItsArithmeticIsPinned) {
  Scenario scenario = one_group({20, 40}, {TimedBursts{{0.1, 0.2}, 80}}, 180);
  scenario.coding.scheme = Scheme::kSystematic;
  const Plan plan = plan_of(Planner(scenario));
  EXPECT_EQ(plan.allocation.layers[0].packets, 64);
  EXPECT_EQ(plan.predicted[0], 0x1.ff13f1df5e534p-1) << std::hexfloat << plan.predicted[0];
}

TEST(Planner, FasterCodesCostNoBudgetAndAQuarterPercentOfBitrateAtMost) {
  for (const auto& [name, times_less_work] : {std::pair{"kestrel-arena", 25}, {"tight-cell", 4}}) {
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

// At these budgets the first codes narrowly miss their certificate. To give up their copies
// there, for want of a few packets, would cost the phones 600 multiply-adds or more.
TEST(Planner, GivesRefutedCodesMoreRoom) {
  for (const std::string budget : {"budget=2425", "budget=2450"}) {
    const Scenario scenario = example("kestrel-arena", {budget}, 1'000'000);
    const Assessment assessment = assess(Planner(scenario));
    EXPECT_LT(work_of(assessment), 300) << budget;
    for (const GroupPrediction& group : assessment.groups) {
      EXPECT_GE(group.worst_success, scenario.plan_for) << budget;
    }
  }
}

// In this segment the judging sample rejects the first six attempts for their bitrate.
TEST(Planner, TriesHumblerCodesBeforeItSettlesForDenseOnes) {
  const Planner planner(example("bad-day", {"video.variation=0.2"}));
  EXPECT_GT(plan_of(planner, 3).allocation.layers.back().code.copies, 1);
}

TEST(Planner, SendsTheCodeThatTheScenarioNames) {
  Scenario scenario = one_group({30, 60}, independent(0.1), 400);
  scenario.coding = {.scheme = Scheme::kPlain, .field = Field::kBinary, .density{0.5, 0.25}};
  const Allocation allocation = plan_of(Planner(scenario)).allocation;
  EXPECT_EQ(allocation.layers[0].code, (LayerCode{Field::kBinary, 0, 0.5}));
  EXPECT_EQ(allocation.layers[1].code, (LayerCode{Field::kBinary, 0, 0.25}));
}

TEST(Planner, EvaluatesOwnPacketsThatBreakAPromiseAndDoesNotRefuseThem) {
  Scenario scenario = one_group({250}, independent(0.2), 2500);
  scenario.coding.packets = {334};
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  EXPECT_FALSE(assessment.feasible);
  EXPECT_FALSE(must_refuse(planner));
  EXPECT_EQ(assessment.allocation.layers[0].packets, 334);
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

TEST(Risk, IsABinomialTailForEqualSeats) {
  const Scenario scenario = one_group({1}, independent(0), 1);
  const Group group{.phones = 10, .target_layer = 1};
  // More than 3 failures in 300 tries.
  EXPECT_NEAR(risk_of(scenario, group, {.mean = 0.005, .worst = 0.005}), 0.06517, 1e-4);
  EXPECT_NEAR(risk_of(scenario, group, {.mean = 0.02, .worst = 0.02}), 0.85149, 1e-4);
}

TEST(Risk, OneSegmentThatFailsEveryoneBreaksAShortRun) {
  const Scenario scenario = one_group({1}, independent(0), 1);
  EXPECT_NEAR(risk_of(scenario, scenario.groups[0], {0.004, 0.004, {.chance = 0.004, .share = 1}}),
              0.113, 0.002);
}

TEST(Risk, ASmallGroupGetsMorePacketsAtTheCostOfBitrate) {
  Scenario scenario = example("tight-cell", {"coding.scheme=systematic"});
  const Assessment large = assess(Planner(scenario));
  scenario.groups.back().phones = 8;
  const Assessment small = assess(Planner(scenario));
  EXPECT_GT(small.allocation.layers[0].packets, large.allocation.layers[0].packets);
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

TEST(Headroom, IsWhereTheWorstPhoneFallsToThePromise) {
  const Scenario scenario = one_group({40, 80}, fades(0.15, 20), 220);
  const Allocation allocation = plan_of(Planner(scenario)).allocation;
  const Headroom room = headroom(scenario, allocation).front();
  const auto success_in = [&](const LossModel& loss) {
    return reach_at(scenario, loss, 1, place(allocation), 40).chance.back();
  };
  EXPECT_NEAR(success_in(fades(0.15 + *room.loss, 20)), 0.99, 0.002);
  EXPECT_NEAR(success_in(fades(0.15, 20 * *room.fades)), 0.99, 0.002);
}

TEST(Headroom, IsOnlyGivenForChangesThatTheChannelHas) {
  const Scenario steady = one_group({40}, independent(0.1), 80);
  const Allocation allocation = plan_of(Planner(steady)).allocation;
  EXPECT_FALSE(headroom(steady, allocation).front().fades);
  EXPECT_FALSE(headroom(one_group({40}, trace_with_outage(10), 80), allocation).front().loss);
  EXPECT_EQ(headroom(one_group({40}, independent(0.6), 80), allocation).front().loss, 0);
}

TEST(Headroom, QualityFallsAsLossGrows) {
  const Scenario scenario = one_group({40, 80}, fades(0.15, 20), 220);
  const std::vector<QualityAtLoss> curve =
      quality_by_loss(scenario, scenario.groups[0].loss, plan_of(Planner(scenario)).allocation,
                      std::array{0.0, 0.45, 1.0});
  EXPECT_NEAR(curve[0].reach.mean_kbps(scenario, scenario.video.sizes[0]), 120 * 16 * 8 / 1000.0,
              1e-3);
  EXPECT_NEAR(curve[1].reach.chance.back(), 0.5, 0.15);
  EXPECT_EQ(curve[2].reach.chance.back(), 0);
}

}  // namespace
}  // namespace layercast
