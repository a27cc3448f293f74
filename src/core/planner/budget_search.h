// The packets per layer that keep the promises best, and the smallest budget at which they do.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/demand.h"
#include "core/planner/examiner.h"
#include "core/planner/recipe.h"

namespace layercast::inline planner {

// The allocation that keeps the worst promise furthest within `allowed`, as the search sees it.
// Nothing if the budget does not hold the source packets, or a promise is hopeless.
std::optional<Trial> balance(Examiner& examiner, const Recipe& recipe, const PerPromise& allowed);

struct Fit {
  Trial trial;
  Certificate certificate;
};

// An allocation that is certified to keep the promises, if the search finds one. This is what it
// means for a budget to be enough.
std::optional<Fit> fit(const Demand& demand, std::uint32_t budget, const Recipe& recipe);

struct Approach {
  std::uint32_t slots() const { return trial.allocation.schedule.size(); }

  Trial trial;
  // False if no budget within the limits would be enough. The trial is then the last one made.
  bool reached = true;
};

// The balanced allocation at about the smallest budget, without a certificate. Nothing where
// balance() gives nothing at any budget.
std::optional<Approach> approach_smallest_budget(const Demand& demand, Recipe recipe);

struct SmallestBudget {
  // Nothing if none within the limits is enough. Otherwise fit() succeeds here, and not just below.
  std::optional<std::uint32_t> slots;
  // The promise that costs most at the margin, or that no budget keeps.
  std::size_t limiting_promise = 0;
  // What fit() found there. Empty if nothing is promised.
  Allocation allocation;
};

// Budgets below `least` are not considered.
SmallestBudget smallest_budget(const Demand& demand, const Recipe& recipe, std::uint32_t least = 1);

// Aims lower at each promise that the certificate did not bear out, by as much as it fell short.
PerPromise corrected_aim(PerPromise aim, const Demand& demand, const Trial& trial,
                         const Certificate& certificate);

}  // namespace layercast::inline planner
