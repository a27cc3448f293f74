// Whether a budget is enough for one segment, and the smallest that is. Both rest on certificates.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/search/lean_design.h"

namespace layercast::inline planner {

// A certified design for this budget, from the lean one. It is a pure function of its arguments, so
// whoever accepts a budget and whoever plans for it later find the same. It tries harder than the
// search for the smallest budget does, which keeps the budgets above that one free of gaps.
std::optional<Evaluation> fit(const Problem& problem, const LeanDesign& lean, std::uint32_t budget,
                              std::uint32_t most_slots = ~0U);

// The smallest from `least` on that fits, as do the next few. Nothing if none within the limits
// does.
std::optional<std::uint32_t> smallest_budget(const Problem& problem, const LeanDesign& lean,
                                             std::uint32_t least = 1);

}  // namespace layercast::inline planner
