// Scenarios at the limits of what may be asked. Every answer must be whole, in range and
// repeatable.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/planner/measures.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/report/comparison.h"
#include "core/planner/report/headroom.h"
#include "core/planner/report/peaks.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

Scenario corner(std::uint64_t seed) {
  Random random(Stream::kLayerSizes, {seed});
  const auto one_of = [&]<typename T>(std::initializer_list<T> values) {
    return values.begin()[random.below(values.size())];
  };
  Scenario scenario{.segments = one_of({1U, 2U, 40U}),
                    .packet_bytes = 16,
                    .budget = one_of({1U, 2U, 30U, 200U}),
                    .promise = one_of({0.5, 0.99, 0.99}),
                    .protect = one_of({Protect::kWorstPhone, Protect::kGroup})};
  scenario.plan_for = one_of({scenario.promise, 0.995, 0.995, 0.999999});
  const std::uint32_t layers = one_of({1U, 2U, 3U, kMaxLayers});
  const std::uint32_t most_bytes = one_of({0U, 1U, 60U, 60U});
  for (std::uint32_t rows = one_of({1U, 5U}); rows > 0; --rows) {
    for (std::uint32_t& bytes : scenario.video.sizes.emplace_back(layers))
      bytes = one_of({0U, 1U, 1U}) * random.below(most_bytes + 1);
  }
  for (std::uint32_t groups = one_of({1U, 2U}), first = 0; groups > 0; --groups) {
    scenario.groups.push_back({"group-" + std::to_string(groups), first, one_of({1U, 1000U}),
                               one_of({0U, 1U, layers, layers}), one_of({1.0, 1.0, 0.5}),
                               one_of({independent(0), independent(1), independent(0.2),
                                       fades(0.2, 50), fades(0.1, 20), trace_with_outage(20)})});
    first = scenario.phones();
  }
  if (random.below(4) == 0) {
    for (std::uint32_t layer = 0, left = scenario.budget; layer < layers; ++layer) {
      scenario.coding.packets.push_back(one_of({0U, std::min(left, 1U), left / 2}));
      left -= scenario.coding.packets.back();
    }
  }
  if (random.below(6) == 0) add_modes(scenario, seed, 2);
  return scenario;
}

bool is_chance(double value) { return value >= 0 && value <= 1; }

// The first ones come again, without `shed_peaks`.
constexpr std::uint64_t kCorners = 45;

class Corner : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Corner, GetsAnswersThatMakeSense) {
  Scenario scenario = corner(GetParam() % kCorners);
  scenario.shed_peaks = GetParam() < kCorners;
  const Planner planner(scenario);
  const Assessment assessment = assess(planner);
  EXPECT_PRED1(is_chance, assessment.risk);
  EXPECT_GE(assessment.mean_kbps, 0);
  EXPECT_LE(assessment.mean_kbps, 1.001 * video_kbps(scenario));
  for (const GroupPrediction& group : assessment.groups) {
    EXPECT_PRED1(is_chance, group.worst_success);
    EXPECT_PRED1(is_chance, group.mean_success);
  }
  if (scenario.coding.packets.empty()) {
    EXPECT_EQ(assessment.feasible, assessment.min_budget.value_or(~0U) <= scenario.budget);
  }

  const Planner joined(planner.scenario(), planner.hint());
  for (std::uint32_t segment = 0; segment < std::min(scenario.segments, 5U); ++segment) {
    const Plan plan = plan_of(planner, segment);
    EXPECT_EQ(parse_plan(serialize(plan)), plan);
    EXPECT_EQ(plan_of(joined, segment), plan);
  }

  EXPECT_EQ(peaks_of(joined).needs, peaks_of(planner).needs);
  EXPECT_GT(video_headroom(planner).value_or(1), 0);
  for (const Headroom& room : headroom(planner)) EXPECT_PRED1(is_chance, room.loss.value_or(0));
  const bool has_a_target =
      std::ranges::any_of(scenario.groups, [](const Group& one) { return one.target_layer > 0; });
  for (const Comparison& row : compare(planner, assessment)) {
    EXPECT_EQ(row.worst_success.has_value(), has_a_target) << row.name;
    EXPECT_PRED1(is_chance, row.worst_success.value_or(1)) << row.name;
    EXPECT_GE(row.mean_kbps, 0) << row.name;
  }
  if (!assessment.feasible) {
    EXPECT_PRED1(is_chance, what_would_fit(planner, assessment).video_share.value_or(0));
  }
}

INSTANTIATE_TEST_SUITE_P(Planner, Corner, ::testing::Range<std::uint64_t>(0, kCorners + 20));

}  // namespace
}  // namespace layercast
