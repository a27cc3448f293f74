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
  const Problem with_choice(scenario);
  const SmallestBudget least = smallest_budgets(with_choice, request).back();
  std::vector<std::uint8_t> modes =
      split_slots(least.policy, neediest_under(least.policy).sizes).modes;
  if (least.certified) choose_for_bitrate(least.policy, modes);

  BudgetRequest again = request;
  if (!least.certified) again.most = 0;
  const Problem& bound = problem.on_bearers(modes);
  std::vector<SmallestBudget> ways = smallest_budgets(bound, again);

  // Each search is local, so the first may have ended lower in these very modes.
  const auto beats_them = [&](const SmallestBudget& way) {
    return way.slots().value_or(~0U) < ways.back().slots().value_or(~0U);
  };
  if (!beats_them(least) || least.policy.problem().restriction().worst_phone) return ways;
  const Tables& tables = *least.policy.tables;
  Policy same = least.policy;
  same.tables =
      std::make_shared<Tables>(bound, tables.order(), tables.allowed(), tables.binding_promises());
  const SmallestBudget carried_over = certified_budget(same, same.budget, request);
  return beats_them(carried_over) ? std::vector{carried_over} : ways;
}

}  // namespace layercast::inline planner
