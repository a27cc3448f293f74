// Unless a scenario sheds peaks, every segment keeps the promises by itself.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/planner/measures.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

void expect_each_segment_keeps_promises(Scenario scenario) {
  scenario.budget = min_budget(scenario).value();
  const Planner planner(scenario);
  ASSERT_FALSE(must_refuse(planner));
  for (const SizeClass& each : size_classes(scenario)) {
    const Allocation allocation = plan_of(planner, each.segment).allocation;
    for (const Group& group : scenario.groups) {
      EXPECT_LE(least_worst_failure(planner.scenario(), allocation, group), 1 - scenario.plan_for)
          << group.name << " in " << each.segment;
    }
  }
}

TEST(EachSegment, ARarePeakSetsTheBudgetUnlessItMayBeShed) {
  Scenario scenario = one_group({10, 20}, independent(0.05), 100);
  scenario.segments = 250;
  scenario.video.sizes.resize(scenario.segments, scenario.video.sizes[0]);
  scenario.video.sizes[20][1] *= 10;
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  EXPECT_TRUE(must_refuse(planner));
  EXPECT_GT(assessment.min_budget, 210 / 0.95);
  EXPECT_GT(assessment.min_budget_at_promise, 210 / 0.95);
  EXPECT_EQ(assessment.min_budget, assessment.peak_budget);
  EXPECT_TRUE(what_would_fit(planner, assessment).shed_peaks);
  expect_each_segment_keeps_promises(scenario);

  scenario.shed_peaks = true;
  const Assessment shedding = assess(Planner(scenario));
  EXPECT_TRUE(shedding.feasible);
  EXPECT_EQ(shedding.peak_budget, assessment.peak_budget);
}

TEST(EachSegment, KeepsThePromisesWhereTheTablesMisjudgeSmallLayers) {
  Scenario scenario = one_group({1, 1, 1}, {SlotBursts{{0.43, 0.43}, 2}}, 1);
  scenario.groups[0].target_layer = 1;
  scenario.groups.push_back({"near", 10'000, 10'000, 1, 1, independent(0.09)});
  scenario.segments = 200;
  scenario.video.sizes.clear();
  Random random(Stream::kLayerSizes, {1});
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const std::uint32_t most = segment % 50 == 0 ? 480 : 160;
    for (std::uint32_t& bytes : scenario.video.sizes.emplace_back(3))
      bytes = 1 + random.below(most);
  }
  expect_each_segment_keeps_promises(scenario);
}

TEST(EachSegment, KeepsThePromisesInTheSlotsOfALargerOne) {
  Scenario scenario = one_group({12, 20, 50}, fades(0.05, 20), 1);
  scenario.groups.push_back({"far", 10'000, 10'000, 1, 1, fades(0.3, 60)});
  scenario.segments = 200;
  scenario.video.streams[0].variation = 0.5;
  expect_each_segment_keeps_promises(scenario);
}

TEST(EachSegment, SegmentsOfOtherShapesNeedNoMoreTogetherThanAlone) {
  Scenario scenario = one_group({88, 1, 1}, fades(0.15, 80), 1);
  scenario.groups.insert(scenario.groups.begin(), {"far", 0, 10'000, 1, 1, fades(0.3, 20)});
  scenario.groups[1].first_phone = 10'000;
  scenario.spread_ms = 0;
  scenario.video.sizes.push_back({16, 88 * 16, 16});
  scenario.video.sizes.push_back({42 * 16, 32 * 16, 15 * 16});
  // Each of the three needs about 220 slots by itself.
  EXPECT_LE(min_budget(scenario).value(), 230U);
}

TEST(EachSegment, HasACoverThatIsNoSmallerAndIsEmptyInTheSameLayers) {
  Scenario scenario = one_group({40, 80, 160}, independent(0.1), 1000);
  scenario.segments = 3000;
  scenario.video.streams[0].variation = 0.5;
  scenario.video.sizes.push_back({0, 0, 900});
  const Planner planner(scenario);
  const Covers& covers = planner.memory().run().policy().tables->covers();
  EXPECT_LE(covers.all().size(), 64);
  for (const SizeClass& each : size_classes(scenario)) {
    const LayerSizes& cover = covers.of(each.sizes);
    ASSERT_EQ(std::ranges::count(covers.all(), cover, &SizeClass::sizes), 1);
    for (std::size_t layer = 0; layer < cover.size(); ++layer) {
      ASSERT_GE(cover[layer], each.sizes[layer]);
      ASSERT_EQ(cover[layer] == 0, each.sizes[layer] == 0);
    }
  }
}

TEST(EachSegment, FindsItsCoverAmongHundreds) {
  Scenario scenario = one_group({40, 40, 40}, independent(0.1), 1000);
  const std::uint32_t packet = scenario.video.sizes.front().front() / 40;
  scenario.video.sizes.clear();
  for (std::uint32_t first = 20; first < 60; ++first) {
    for (std::uint32_t second = 20; second < 60; ++second)
      scenario.video.sizes.push_back(
          {first * packet, second * packet, (140 - first - second) * packet});
  }
  scenario.segments = scenario.video.sizes.size();
  const Problem problem(scenario);
  const Policy policy = first_policy(problem, {{}, Profile::even(problem.layers())});
  const Covers& covers = policy.tables->covers();
  EXPECT_GT(covers.all().size(), 500);
  for (const LayerSizes& sizes : scenario.video.sizes) {
    const LayerSizes& cover = covers.of(sizes);
    ASSERT_NE(&cover, &sizes);
    ASSERT_TRUE(std::ranges::equal(sizes, cover, std::less_equal()));
  }
}

TEST(BestEffort, KeepsThePromisesWithoutTheirMarginWhereThatFits) {
  Scenario scenario = one_group({36, 57, 3}, independent(0.04), 1000);
  scenario.groups.push_back({"far", 10'000, 3000, 3, 1, {SlotBursts{{0.36, 0.36}, 5}}});
  scenario.coding.scheme = Scheme::kSystematic;
  scenario.budget = assess(Planner(scenario)).min_budget_at_promise.value();
  scenario.best_effort = true;
  const Assessment assessment = assess(Planner(scenario));
  EXPECT_FALSE(assessment.feasible);
  for (const GroupPrediction& group : assessment.groups) EXPECT_GT(group.mean_success, 0.9895);
}

}  // namespace
}  // namespace layercast
