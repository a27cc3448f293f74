#include "core/planner/run/fixed_bearers.h"

#include "core/planner/segment/split.h"

namespace layercast::inline planner {

std::vector<SmallestBudget> on_fixed_bearers(const Problem& problem, const BudgetRequest& request) {
  Scenario scenario = problem.scenario();
  scenario.coding.bearers = Bearers::kFree;
  const Problem with_choice(scenario, problem.streams());
  const SmallestBudget least = smallest_budgets(with_choice, request).back();
  const Split split = split_slots(least.policy, neediest_under(least.policy).sizes);

  BudgetRequest again = request;
  if (!least.certified) again.most = 0;
  return smallest_budgets(problem.on_bearers(split.modes), again);
}

}  // namespace layercast::inline planner
