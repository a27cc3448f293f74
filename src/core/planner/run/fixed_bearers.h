// One mode for each layer, for the whole run.
#pragma once

#include <vector>

#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

// smallest_budgets() for a problem that lacks_bearers(). Each layer gets the mode that it has in
// the neediest segment at the smallest budget with free modes. On a carrier, one that nobody is
// promised gets the mode that gives most bitrate in all the carrier's slots. Neither depends on
// `budget`, so the smallest budget does not. It is then sought again in
// those modes alone, so the choice only steers, and every policy returned is bound to it.
std::vector<SmallestBudget> on_fixed_bearers(const Problem& problem, const BudgetRequest& request);

}  // namespace layercast::inline planner
