// One mode for each layer, for the whole run.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

// One mode for each layer.
using BearerModes = std::vector<std::uint8_t>;

// The smallest certified budget in some modes, or any number above `most` if it is higher.
using BearerSearch = std::function<std::uint32_t(const BearerModes& modes, std::uint32_t most)>;

// Searches in the modes that may beat the `slots` of `first`, and all that were found since: each
// single mode, and mixes that need less in the neediest segment of any part. `parts` have the
// tables of each part of the run, with free modes. Layers that nobody is promised keep their mode.
void try_rival_bearers(std::span<const Policy> parts, const BearerModes& first, std::uint32_t slots,
                       const BearerSearch& search);

// smallest_budgets() for a problem that lacks_bearers(). It tries the modes that the neediest
// segment has at the smallest budget with free modes, and their rivals, and keeps those that are
// certified in the fewest slots. That does not depend on `budget`, so the smallest budget does
// not. Every policy returned is bound to those modes.
std::vector<SmallestBudget> on_fixed_bearers(const Problem& problem, const BudgetRequest& request);

}  // namespace layercast::inline planner
