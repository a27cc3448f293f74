#include "core/planner/alternatives.h"

#include <algorithm>

#include "core/planner/bisection.h"
#include "core/planner/budget_search.h"
#include "core/planner/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {

Alternatives what_would_fit(const Planner& planner, const Assessment& assessment) {
  constexpr std::int64_t kPercent = 100;
  constexpr std::int64_t kCoverageSteps = 20;
  // The changed scenario gets a search of its own, which may end a little higher.
  constexpr std::uint32_t kSlotsPerSpare = 100;
  const Scenario& scenario = planner.memory().assumed();
  const LayerSizes sizes = layer_sizes(scenario, assessment.limiting_segment);
  const auto fits = [&](const Scenario& changed, const LayerSizes& its_sizes) {
    const Demand demand(changed, its_sizes, scenario.plan_for);
    const std::uint32_t budget = scenario.budget - scenario.budget / kSlotsPerSpare;
    return fit(demand, budget, planner.memory().recipe()).has_value();
  };

  const std::int64_t percent = last_for_which(0, kPercent, [&](std::int64_t share) {
    LayerSizes smaller = sizes;
    for (std::uint32_t& bytes : smaller) bytes = divide_up(bytes * share, kPercent);
    return fits(scenario, smaller);
  });
  const std::int64_t target = last_for_which(-1, sizes.size(), [&](std::int64_t layer) {
    Scenario changed = scenario;
    for (Group& group : changed.groups) {
      if (group.name == assessment.limiting_group) group.target_layer = layer;
    }
    return fits(changed, sizes);
  });
  const std::int64_t top = last_for_which(0, sizes.size(), [&](std::int64_t layer) {
    return fits(with_targets_up_to(scenario, layer), sizes);
  });
  const std::int64_t steps = last_for_which(0, kCoverageSteps, [&](std::int64_t covered) {
    Scenario changed = scenario;
    for (Group& group : changed.groups) {
      group.coverage = std::min(group.coverage, 1.0 * covered / kCoverageSteps);
    }
    return fits(changed, sizes);
  });

  Alternatives alternatives;
  if (percent > 0) alternatives.video_share = 1.0 * percent / kPercent;
  if (target >= 0) alternatives.limiting_target = target;
  if (top > 0) alternatives.top_target = top;
  if (steps > 0) alternatives.coverage = 1.0 * steps / kCoverageSteps;
  return alternatives;
}

}  // namespace layercast::inline planner
