#include "core/planner/report/advice.h"

#include <algorithm>
#include <cmath>

#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

double decode_time(const Scenario& scenario, const Allocation& allocation) {
  double ns = 0;
  for (const DecodeCost& cost : decode_costs(scenario, allocation)) ns += cost.ns;
  return ns;
}

}  // namespace

std::optional<CheaperDecoding> cheaper_decoding(const Planner& planner,
                                                const Assessment& assessment) {
  constexpr double kMuchFaster = 1.25;
  // Further above the smallest budget, one or two percent more change little.
  constexpr double kNearSmallest = 1.05;
  Scenario scenario = as_assumed(planner.scenario());
  if (!assessment.feasible || scenario.coding.scheme != Scheme::kAuto ||
      !scenario.coding.packets.empty() ||
      scenario.budget > kNearSmallest * assessment.min_budget.value_or(0)) {
    return std::nullopt;
  }
  const double now = decode_time(scenario, assessment.allocation);
  const LayerSizes sizes = layer_sizes(scenario, assessment.limiting_segment);
  for (const double more : {1.005, 1.02}) {
    scenario.budget = static_cast<std::uint32_t>(std::ceil(more * planner.scenario().budget));
    if (scenario.budget > planner.memory().needed().problem().largest_budget()) break;
    const SegmentPlan plan =
        SegmentSearch(scenario, sizes, planner.memory().warm_start(), scenario.budget).plan();
    const double then = decode_time(scenario, plan.allocation);
    if (plan.is_certified && then > 0 && now >= kMuchFaster * then)
      return CheaperDecoding{scenario.budget, now / then};
  }
  return std::nullopt;
}

std::optional<SingleMode> best_single_mode(const Planner& planner) {
  // The first guesses add up to within this factor of the truth, from one mode to another.
  constexpr double kPlausible = 1.1;
  constexpr double kRounding = 4;
  Scenario scenario = planner.memory().assumed();
  scenario.coding.modes.clear();
  const RunBudget& needed = planner.memory().needed();
  const Problem problem(scenario, needed.problem().sizes(), needed.allowed());
  const FirstGuess guess = planner.memory().assumed().coding.modes.empty()
                               ? needed.guess()
                               : first_guess(problem, needed.lean().design.spread);
  std::vector<double> slots(scenario.modes.size());
  for (std::size_t mode = 0; mode < slots.size(); ++mode) {
    for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
      if (problem.is_promised(layer)) slots[mode] += guess.packets[layer][mode];
    }
  }

  std::optional<SingleMode> best;
  for (std::size_t mode = 0; mode < slots.size(); ++mode) {
    if (!std::isfinite(slots[mode]) ||
        slots[mode] > kPlausible * std::ranges::min(slots) + kRounding)
      continue;
    scenario.coding.modes.assign(problem.layers(), mode);
    const std::optional<std::uint32_t> budget = min_budget(scenario);
    if (budget && (!best || *budget < best->min_budget))
      best = {static_cast<std::uint8_t>(mode), *budget};
  }
  return best;
}

}  // namespace layercast::inline planner
