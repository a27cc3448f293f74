// The smallest budget that is enough for every segment of a run.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/progress.h"
#include "core/planner/recipe.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

struct RunBudget {
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> slots;
  std::uint32_t limiting_segment = 0;
  // Nothing if no group is promised anything.
  std::optional<std::size_t> limiting_group;
};

// For each group's worst phone to reach its target with chance `success`. Budgets below `least`
// are not considered.
RunBudget budget_for_run(const Scenario& scenario, const Recipe& recipe, double success,
                         const Progress& progress = no_progress, std::uint32_t least = 1);

}  // namespace layercast::inline planner
