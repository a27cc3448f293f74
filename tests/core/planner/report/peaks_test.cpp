#include "core/planner/report/peaks.h"

#include <gtest/gtest.h>

#include <cmath>

#include "core/planner/measures.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

// The lower a group's target, the worse it sits. The budget is the smallest.
Scenario match(std::uint64_t seed) {
  Scenario scenario = one_group({12, 20, 50}, fades(0.05, 20), 1);
  scenario.segments = 400;
  scenario.promise = 0.96;
  scenario.plan_for = 0.98;
  scenario.groups.push_back({"middle", 10'000, 10'000, 2, 1, fades(0.2, 50)});
  scenario.groups.push_back({"far", 20'000, 10'000, 1, 1, fades(0.35, 100)});
  add_peaks(scenario, seed);
  scenario.budget = min_budget(scenario).value();
  return scenario;
}

class Match : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Match, ShedsFromTheTopInTheSegmentsThatItNames) {
  const Planner planner(match(GetParam()));
  const Scenario& scenario = planner.scenario();
  const Peaks peaks = peaks_of(planner);
  EXPECT_LT(1.1 * scenario.budget, peaks.peak_budget.value());
  EXPECT_GT(peaks.shed[0].segments(), 0);
  EXPECT_LE(peaks.shed[0].segments(), (1 - scenario.plan_for) * scenario.segments);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const Plan plan = plan_of(planner, segment);
    ASSERT_TRUE(is_consistent(plan));
    ASSERT_EQ(std::ranges::count(plan.allocation.schedule, 0), 0);
    const std::uint32_t sent = layers_sent(plan.allocation);
    ASSERT_LE(std::ranges::max(plan.allocation.schedule), sent) << segment;
    for (std::size_t group = 0; group < scenario.groups.size(); ++group) {
      const bool is_named = std::ranges::any_of(peaks.shed[group].stretches, [&](Range stretch) {
        return stretch.begin <= segment && segment < stretch.end;
      });
      ASSERT_EQ(is_named, sent < scenario.groups[group].target_layer) << segment;
      ASSERT_EQ(is_named, plan.predicted[group] == 0) << segment;
    }
  }
}

TEST_P(Match, SendsALayerOnlyWhileTheLowerTargetsKeepTheGuard) {
  // The guard goes by the tables.
  constexpr double kTolerance = 1.15;
  Scenario scenario = match(GetParam());
  scenario.budget += scenario.budget * (GetParam() % 2) / 4;
  const Planner planner(scenario);
  const Peaks peaks = peaks_of(planner);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    if (peaks.needs[segment] < scenario.budget) continue;
    const Allocation allocation = plan_of(planner, segment).allocation;
    for (const Group& group : scenario.groups) {
      if (group.target_layer >= layers_sent(allocation)) continue;
      EXPECT_LE(least_worst_failure(planner.scenario(), allocation, group),
                kTolerance * peaks.guard.value())
          << group.name << " in " << segment;
    }
  }
}

TEST_P(Match, ShedsNoMoreAndGuardsNoLessAsTheBudgetGrows) {
  constexpr std::uint32_t kSteps = 6;
  Scenario scenario = match(GetParam());
  const Peaks first = peaks_of(Planner(scenario));
  EXPECT_EQ(first.guard, kLoosestGuard);
  Peaks before = first;
  for (std::uint32_t step = 1; step <= kSteps; ++step) {
    scenario.budget = *first.min_budget + (*first.peak_budget - *first.min_budget) * step / kSteps;
    const Peaks peaks = peaks_of(Planner(scenario));
    EXPECT_EQ(peaks.min_budget, first.min_budget);
    EXPECT_EQ(peaks.peak_budget, first.peak_budget);
    EXPECT_LE(peaks.guard.value(), before.guard) << scenario.budget;
    for (std::size_t group = 0; group < peaks.shed.size(); ++group)
      EXPECT_LE(peaks.shed[group].segments(), before.shed[group].segments()) << scenario.budget;
    before = peaks;
  }
}

TEST_P(Match, KeepsThePromisesInEachSegmentFromThePeakBudgetOn) {
  Scenario scenario = match(GetParam());
  scenario.budget = peaks_of(Planner(scenario)).peak_budget.value() * (10 + GetParam() % 2) / 10;
  const Planner planner(scenario);
  const Peaks peaks = peaks_of(planner);
  for (const Shedding& shed : peaks.shed) EXPECT_EQ(shed.segments(), 0);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    if (segment % 10 > 0 && peaks.needs[segment] < scenario.budget / 2) continue;
    const Allocation allocation = plan_of(planner, segment).allocation;
    for (const Group& group : scenario.groups) {
      EXPECT_LE(least_worst_failure(planner.scenario(), allocation, group), 1 - scenario.plan_for)
          << group.name << " in " << segment;
    }
  }
}

TEST_P(Match, FallsToThePromiseAtItsVideoHeadroom) {
  const Planner planner(match(GetParam()));
  const double headroom = video_headroom(planner).value();
  EXPECT_GT(headroom, 1);
  const auto least_share_at = [&](double factor) {
    const Policy& policy = planner.memory().decision().policy;
    std::vector<SizeClass> grown = size_classes(planner.scenario());
    for (SizeClass& each : grown) {
      for (std::uint32_t& bytes : each.sizes) bytes = std::lround(bytes * factor);
    }
    const Prediction prediction = predict(planner.scenario(), {policy, grown});
    return std::ranges::min(prediction.groups, {}, &GroupPrediction::mean_success).mean_success;
  };
  EXPECT_GT(least_share_at(0.98 * headroom), planner.scenario().promise);
  EXPECT_LT(least_share_at(1.02 * headroom), planner.scenario().promise);
}

INSTANTIATE_TEST_SUITE_P(Peaks, Match, ::testing::Range<std::uint64_t>(0, 2));

TEST(Peaks, TheGuardIgnoresAGroupThatSheddingCannotSave) {
  Scenario scenario = one_group({5, 5}, independent(0), 100);
  scenario.groups.push_back({"far", 10'000, 10'000, 1, 1, independent(0.6)});
  const Planner planner(scenario);
  const auto sent_with = [&](std::size_t base_packets) {
    const std::vector layers{Bytes(16 * base_packets), Bytes(480)};
    return layers_sent(planner.plan(1, 0, layers).allocation);
  };
  // The far phones hear about 40 packets, or 28 with the top layer on air.
  EXPECT_EQ(sent_with(15), 2);
  EXPECT_EQ(sent_with(30), 1);
  EXPECT_EQ(sent_with(60), 2);
}

TEST(Peaks, SheddingComesOffTheAllowanceAndNotAsCertainRisk) {
  Scenario scenario = one_group({10, 20}, independent(0.1), 80);
  scenario.coding.scheme = Scheme::kSystematic;
  scenario.segments = 1000;
  scenario.shed_peaks = true;
  scenario.video.sizes.resize(scenario.segments, scenario.video.sizes[0]);
  for (const std::uint32_t peaks : {3, 7, 11}) {
    for (std::uint32_t peak = 0; peak < peaks; ++peak) scenario.video.sizes[100 + peak][1] = 1600;
    const Planner planner(scenario);
    const Assessment assessment = assess(planner);
    EXPECT_EQ(peaks_of(planner).shed[0].longest(), peaks);
    EXPECT_NEAR(assessment.groups[0].mean_success, 1 - peaks / 1000.0, 1e-4);
    EXPECT_EQ(assessment.feasible, peaks < 5);
    EXPECT_NEAR(assessment.risk, peaks < 10 ? 0 : 1, 1e-4);
  }
}

TEST(Peaks, ThatKeepInStepWithATracesOutagesStrikeSomePhonesEachTime) {
  std::vector<std::uint8_t> lost(4000);
  for (std::size_t packet = 0; packet < lost.size(); ++packet) lost[packet] = packet % 400 < 30;
  Scenario scenario =
      one_group({20}, {TraceReplay{{std::make_shared<const LossTrace>(lost)}, 10}}, 1);
  scenario.spread_ms = 0;
  scenario.segments = 1000;
  scenario.shed_peaks = true;
  scenario.video.sizes.resize(100, scenario.video.sizes[0]);
  scenario.video.sizes[0][0] *= 2;
  // A hundredth of the segments have 40 packets, and 30% of each such frame is lost.
  EXPECT_NEAR(min_budget(scenario).value(), 40 / 0.7, 2);
}

}  // namespace
}  // namespace layercast
