#include "core/planner/run/fixed_bearers.h"

#include "core/planner/run/prices.h"
#include "core/planner/segment/split.h"

namespace layercast::inline planner {
namespace {

void choose_for_bitrate(const Policy& lean, std::vector<std::uint8_t>& modes) {
  const Problem& problem = lean.problem();
  const Scenario& scenario = problem.scenario();
  std::vector<std::size_t> unpromised;
  for (std::size_t layer = 0; layer < modes.size(); ++layer) {
    if (!problem.is_promised(layer)) unpromised.push_back(layer);
  }
  if (unpromised.empty() || !scenario.carrier || scenario.most_slots() <= lean.budget) return;
  Policy rich = lean;
  rich.most_slots = lean.most_slots_for(problem.mean_sizes(), lean.budget);
  rich = for_bitrate(rich.at_budget(scenario.most_slots()));
  settle_prices(rich);
  const Split split = split_slots(rich, problem.mean_sizes());
  for (const std::size_t layer : unpromised) modes[layer] = split.modes[layer];
}

}  // namespace

std::vector<SmallestBudget> on_fixed_bearers(const Problem& problem, const BudgetRequest& request) {
  Scenario scenario = problem.scenario();
  scenario.coding.bearers = Bearers::kFree;
  const Problem with_choice(scenario, problem.streams());
  const SmallestBudget least = smallest_budgets(with_choice, request).back();
  std::vector<std::uint8_t> modes =
      split_slots(least.policy, neediest_under(least.policy).sizes).modes;
  if (least.certified) choose_for_bitrate(least.policy, modes);

  BudgetRequest again = request;
  if (!least.certified) again.most = 0;
  return smallest_budgets(problem.on_bearers(modes), again);
}

}  // namespace layercast::inline planner
