#include "core/planner/run/code_choice.h"

#include <gmock/gmock.h>

#include "core/coding/codes/shuffled_rule.h"
#include "core/planner/measures.h"
#include "core/planner/report/advice.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(CodeChoice, FindsCheapRowsAtEveryBudgetFromTheSmallestUp) {
  Scenario scenario = one_group({40, 120}, fades(0.2, 60), 400);
  scenario.packet_bytes = 1000;
  scenario.video.sizes = {{40'000, 120'000}};
  const std::uint32_t smallest = min_budget(scenario).value();
  for (scenario.budget = smallest; scenario.budget < smallest + 5; ++scenario.budget) {
    Scenario dense = scenario;
    dense.coding.scheme = Scheme::kSystematic;
    const Assessment plain = assess(Planner(dense));
    const Assessment cheap = assess(Planner(scenario));
    ASSERT_TRUE(cheap.feasible) << scenario.budget;
    EXPECT_LT(work_of(cheap), work_of(plain) / 3) << scenario.budget;
    EXPECT_GT(cheap.mean_kbps, 0.9975 * plain.mean_kbps) << scenario.budget;
  }
}

TEST(CodeChoice, CostsNoMoreBitrateWhereSizesVary) {
  for (const auto& [budget, variation] : {std::pair{440, 0.2}, {460, 0.1}}) {
    Scenario scenario = example("bad-day", {"segments=100", "shed_peaks=true"});
    scenario.budget = budget;
    scenario.video.streams[0].variation = variation;
    Scenario dense = scenario;
    dense.coding.scheme = Scheme::kSystematic;
    EXPECT_GT(assess(Planner(scenario)).mean_kbps, 0.9975 * assess(Planner(dense)).mean_kbps)
        << scenario.budget;
  }
}

double waste_in(const LayerAllocation& layer) {
  return layer.has_count_law() ? std::get<ShuffledCode>(layer.code).waste : 0;
}

bool is_all_shuffled(const Plan& plan) {
  return std::ranges::all_of(plan.allocation.layers,
                             [](const LayerAllocation& layer) { return layer.has_count_law(); });
}

TEST(CodeChoice, ShufflesOnTracesAndStepsInCoversAndForUnforeseenSizes) {
  for (const LossModel& loss : {trace_with_outage(20),
                                {GilbertElliott{.p = 0.05, .r = 0.5, .step_ms = 20}},
                                independent(0.2)}) {
    Scenario scenario = one_group({40, 60}, loss, 300);
    scenario.spread_ms = 0;
    scenario.segments = std::holds_alternative<IndependentLoss>(loss.process) ? 200 : 3;
    scenario.video.streams[0].variation = 0.3;
    const Planner planner(scenario);
    for (std::uint32_t segment = 0; segment < scenario.segments; ++segment)
      ASSERT_TRUE(is_all_shuffled(plan_of(planner, segment))) << segment;
    EXPECT_TRUE(
        is_all_shuffled(planner.promised_plan(1, 0, std::vector{Bytes(900), Bytes(900)}).value()));
  }
}

TEST(CodeChoice, TakesSlowerRowsOnlyInThePeakThatHasNoSlotToSpare) {
  Scenario scenario = one_group({1000}, independent(0.05), 1);
  scenario.video.sizes.push_back({9000 * scenario.packet_bytes});
  scenario.budget = min_budget(scenario).value();
  const Planner planner(scenario);
  ASSERT_FALSE(must_refuse(planner));
  const Planner tower(planner.scenario(), planner.hint());
  for (const std::uint32_t segment : {0, 1}) {
    const Plan plan = plan_of(tower, segment);
    EXPECT_EQ(plan, plan_of(planner, segment));
    const LayerAllocation& layer = plan.allocation.layers[0];
    EXPECT_EQ(layer.code == shuffled_code(layer.source_packets, layer.packets, kMostWaste),
              segment == 0);
    EXPECT_LE(least_worst_failure(planner.scenario(), plan.allocation, scenario.groups[0]),
              1 - scenario.plan_for);
  }
}

TEST(CodeChoice, GivesEachLayerAGradeOfItsOwn) {
  int mixed = 0;
  for (std::uint32_t sources = 100; sources < 112; ++sources) {
    Scenario scenario = one_group({sources, 200}, independent(0.2), 1);
    scenario.groups[0].phones = 10'000;
    scenario.budget = min_budget(scenario).value();
    const Planner planner(scenario);
    const Plan plan = plan_of(Planner(planner.scenario(), planner.hint()));
    EXPECT_EQ(plan, plan_of(planner));
    EXPECT_LE(least_worst_failure(planner.scenario(), plan.allocation, scenario.groups[0]),
              1 - scenario.plan_for);
    const auto& layers = plan.allocation.layers;
    const auto [least, most] = std::minmax({waste_in(layers[0]), waste_in(layers[1])});
    mixed += least > 0 && most > 3 * least;
  }
  EXPECT_GT(mixed, 0);
}

TEST(CodeChoice, ALargerBudgetIsAdvisedWhereItsCodeIsMuchFaster) {
  Scenario scenario = one_group({100, 400}, independent(0.1), 1);
  scenario.packet_bytes = 1000;
  scenario.video.sizes = {{100'000, 400'000}};
  scenario.groups[0].phones = 10'000;
  scenario.budget = min_budget(scenario).value();
  const Planner planner(scenario);
  const Assessment tight = assess(planner);
  scenario.budget = cheaper_decoding(planner, tight).value().budget;
  EXPECT_LT(work_of(assess(Planner(scenario))), work_of(tight) / 1.25);
}

TEST(CodeChoice, ASegmentWastesNoMoreThanItsCoverAndIsDenseWhereThatIs) {
  Scenario scenario = one_group({600}, independent(0), 1);
  scenario.segments = 1000;
  scenario.video.streams[0].variation = 0.9;
  scenario.budget = min_budget(scenario).value() + 3;
  const Planner planner(scenario);
  Policy policy = planner.memory().run().policy();
  policy.codes = {{kLightestGrade}};
  const PlannedRun run(policy, policy.problem().classes());
  int would_have_room = 0;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const LayerAllocation layer = run.allocation(index).layers[0];
    const LayerSizes& cover = policy.cover_of(run.classes()[index].sizes);
    const LayerSize covering{policy.problem().source_packets(cover, 0, 0), layer.packets};
    if (const auto code = ShuffledCode::of(covering, waste_of(kLightestGrade))) {
      EXPECT_LE(waste_in(layer), code->waste);
      continue;
    }
    EXPECT_FALSE(layer.has_count_law());
    would_have_room += ShuffledCode::of({layer.source_packets, layer.packets}).has_value();
  }
  EXPECT_GT(would_have_room, 0);
}

}  // namespace
}  // namespace layercast
