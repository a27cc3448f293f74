#include <gtest/gtest.h>

#include <cmath>

#include "core/planner/alternatives.h"
#include "core/planner/assessment.h"
#include "core/planner/budget_search.h"
#include "core/planner/comparison.h"
#include "core/planner/plain_search.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

// The smallest budgets for an ideal code, evenly interleaved, from a separate search good to 1%.
struct Reference {
  const char* name;
  std::uint32_t at_promise;
  std::uint32_t at_plan_for;
  double best_kbps;
};

void PrintTo(const Reference& reference, std::ostream* out) { *out << reference.name; }

class Example : public ::testing::TestWithParam<Reference> {};

TEST_P(Example, NeedsNoMoreThanTheReferenceAndKeepsItsPromises) {
  const Reference& reference = GetParam();
  const Assessment assessment = assess(Planner(example(reference.name)));
  EXPECT_TRUE(assessment.feasible);
  EXPECT_LE(*assessment.min_budget, 1.005 * reference.at_plan_for);
  EXPECT_GE(*assessment.min_budget, 0.95 * reference.at_plan_for);
  EXPECT_NEAR(*assessment.min_budget_at_promise, reference.at_promise, 0.02 * reference.at_promise);
  EXPECT_GE(assessment.mean_kbps, 0.995 * reference.best_kbps);
  EXPECT_LT(assessment.risk, 1e-4);
  for (const GroupPrediction& group : assessment.groups) EXPECT_GE(group.worst_success, 0.995);
}

INSTANTIATE_TEST_SUITE_P(Budget, Example,
                         ::testing::Values(Reference{"kestrel-arena", 1223, 1463, 3991},
                                           Reference{"tight-cell", 736, 753, 3719},
                                           Reference{"same-average", 859, 926, 0},
                                           Reference{"long-fades", 1398, 1649, 0}));

TEST(Budget, TheOrderOfTheSlotsBeatsEvenInterleavingUnderLongFades) {
  const Scenario scenario = example("kestrel-arena");
  const Demand demand(scenario, scenario.video.sizes[0], scenario.plan_for);
  const SmallestBudget smallest = smallest_budget(demand, find_recipe(demand));
  EXPECT_LE(*smallest.slots, 1420);
  EXPECT_EQ(scenario.groups[demand.promises[smallest.limiting_promise].group].name, "concourse");
}

TEST(Budget, AirTimeInWindowsCostsMore) {
  Scenario scenario = one_group({500}, fades(0.2, 20), 2000);
  EXPECT_NEAR(*assess(Planner(scenario)).min_budget, 842, 2);
  scenario.air = {80, 20};
  EXPECT_NEAR(*assess(Planner(scenario)).min_budget, 949, 10);
  scenario.air = {250, 62.5};
  EXPECT_NEAR(*assess(Planner(scenario)).min_budget, 1187, 10);
}

TEST(Budget, ATraceNeedsWhatOutlastsItsOutage) {
  // A third of a second is lost, and one more packet in each second.
  const Assessment assessment = assess(Planner(one_group({200}, trace_with_outage(33), 400)));
  EXPECT_NEAR(*assessment.min_budget, 200 / 0.66, 3);
}

TEST(Budget, ATraceThatNeverFailsKeepsEvenTheStrictestPromise) {
  Scenario scenario = one_group({200}, trace_with_outage(33), 400);
  scenario.plan_for = 0.999999;
  EXPECT_TRUE(assess(Planner(scenario)).feasible);
}

TEST(Budget, CoverageLeavesOutTheWorstSeats) {
  Scenario covered = one_group({100}, {IndependentLoss{{0.1, 0.5}}}, 200);
  covered.groups[0].coverage = 0.5;
  EXPECT_EQ(assess(Planner(covered)).min_budget,
            assess(Planner(one_group({100}, independent(0.3), 200))).min_budget);
}

TEST(Budget, EveryBudgetFromTheSmallestOnIsEnoughAndNoneBelow) {
  Scenario scenario = one_group({12, 30, 45}, fades(0.2, 40), 1);
  const std::uint32_t smallest = *assess(Planner(scenario)).min_budget;
  for (scenario.budget = smallest - 2; scenario.budget < smallest + 5; ++scenario.budget) {
    const Assessment assessment = assess(Planner(scenario));
    EXPECT_EQ(assessment.min_budget, smallest);
    EXPECT_EQ(assessment.feasible, scenario.budget >= smallest);
    EXPECT_TRUE(!assessment.feasible || assessment.groups[0].worst_success >= scenario.plan_for);
  }
}

TEST(Budget, NoneHelpsAgainstCorruptionSilenceOrEndlessFades) {
  LossModel corrupting = independent(0.1);
  corrupting.corrupt = 1e-3;
  for (const LossModel& loss : {corrupting, independent(1), fades(0.3, 5000)}) {
    const Planner planner(one_group({20}, loss, 100));
    const Assessment assessment = assess(planner);
    EXPECT_FALSE(assessment.min_budget);
    EXPECT_EQ(assessment.limiting_group, "all");
    EXPECT_TRUE(must_refuse(planner));
  }
}

TEST(Budget, BurstsCountedInSlotsAreOutlastedByEnoughSlots) {
  const Assessment assessment =
      assess(Planner(one_group({3}, {SlotBursts{{0.2, 0.2}, 2000}}, 100)));
  // A fifth of the phones start in a burst, which must have ended for all but 1 in 40 of them.
  EXPECT_NEAR(*assessment.min_budget, 2000 * std::log(40), 20);
}

TEST(Budget, TheLimitingSegmentIsNotAlwaysTheLargest) {
  Scenario scenario = one_group({10, 100}, independent(0.02), 500);
  scenario.groups.push_back({.name = "far",
                             .first_phone = 10'000,
                             .phones = 5000,
                             .target_layer = 1,
                             .loss = fades(0.4, 80)});
  scenario.video.sizes = {{160, 1600}, {160, 2400}, {640, 800}};
  const Assessment assessment = assess(Planner(scenario));
  EXPECT_EQ(assessment.limiting_segment, 2);
  EXPECT_EQ(assessment.allocation.layers[0].source_packets, 40);
}

TEST(Budget, TheSmallestForARunIsEnoughForEachOfItsSegments) {
  Scenario scenario = one_group({20, 10, 40}, fades(0.2, 30), 1);
  scenario.video.variation = 0.55;
  const Planner first(scenario);
  scenario.budget = *assess(first).min_budget;
  const Planner planner(scenario);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const Plan plan = planner.plan(1, segment, read_layers(scenario, segment));
    EXPECT_GT(plan.predicted[0], 0.9949) << segment;
  }
}

TEST(Budget, EveryRemedyForARefusalIsEnough) {
  const Scenario scenario = example("tight-cell", {"budget=700"});
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  const Alternatives alternatives = what_would_fit(planner, assessment);
  ASSERT_TRUE(is_refused(scenario, assessment));

  Scenario smaller = scenario;
  for (std::uint32_t& bytes : smaller.video.sizes[0]) bytes *= *alternatives.video_share;
  EXPECT_GE(*alternatives.video_share, 0.9);
  EXPECT_FALSE(must_refuse(Planner(smaller)));
  Scenario covered = scenario;
  for (Group& group : covered.groups) group.coverage = *alternatives.coverage;
  EXPECT_FALSE(must_refuse(Planner(covered)));
  EXPECT_EQ(alternatives.top_target, 3);
}

TEST(Comparison, LayersNeedLessThanSimulcastAndCarryMoreThanOneStream) {
  const Planner planner(example("kestrel-arena"));
  const std::vector<Comparison> rows = compare(planner, assess(planner));
  ASSERT_EQ(rows.size(), 5);
  EXPECT_GE(rows[0].worst_success, 0.995);
  EXPECT_NEAR(rows[1].mean_kbps, 1720, 15);
  EXPECT_GT(*rows[2].min_budget, 2500);
  EXPECT_NEAR(*rows[3].min_budget, 2272, 15);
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

struct Untuned {
  std::uint64_t seed;
  std::uint32_t most_packets;
};

void PrintTo(const Untuned& untuned, std::ostream* out) {
  *out << "seed " << untuned.seed << " up to " << untuned.most_packets;
}

class AgainstPlainSearch : public ::testing::TestWithParam<Untuned> {};

TEST_P(AgainstPlainSearch, TheBudgetIsWithinTwoPercentAndTheBitrateWithinAHalf) {
  Scenario scenario = untuned_scenario(GetParam().seed, GetParam().most_packets);
  scenario.budget = 1;
  const std::uint32_t smallest = *assess(Planner(scenario)).min_budget;
  scenario.budget = std::max(1.0, (smallest - scenario.video.layers() - 1) / 1.02);
  EXPECT_FALSE(plainly_keep_promises(scenario));

  scenario.budget = 1.1 * smallest + 2;
  const std::optional<Allocation> richest = plainly_raise_bitrate(scenario);
  ASSERT_TRUE(richest);
  EXPECT_GE(assess(Planner(scenario)).mean_kbps,
            0.995 * predict(scenario, scenario.video.sizes[0], *richest).mean_kbps);
}

// bench/planner_survey takes many more.
INSTANTIATE_TEST_SUITE_P(Budget, AgainstPlainSearch,
                         ::testing::Values(Untuned{0, 8}, Untuned{2, 8}, Untuned{3, 8},
                                           Untuned{2, 100}, Untuned{3, 100}, Untuned{0, 1000},
                                           Untuned{1, 1000}));

}  // namespace
}  // namespace layercast
