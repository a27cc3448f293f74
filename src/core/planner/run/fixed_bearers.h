// One mode for each layer, for the whole run.
#pragma once

#include <vector>

#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

// smallest_budgets() for a problem that lacks_bearers(). Each layer gets the mode that it has in
// the neediest segment at the smallest budget with free modes. The budget is then sought again in
// those modes alone, so the choice only steers, and every policy returned is bound to it.
std::vector<SmallestBudget> on_fixed_bearers(const Problem& problem, const BudgetRequest& request);

}  // namespace layercast::inline planner
