// The design that keeps the promises in the fewest slots, by the evaluator's estimates.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/search/first_guess.h"

namespace layercast::inline planner {

// The spread, where it is not the planner's to choose.
struct FixedSpread {
  std::optional<std::uint32_t> ms;
  std::optional<std::uint32_t> edge_percent;
};

struct LeanDesign {
  Design design;
  Watched watched;
  // Not a whole number, so that designs can be told apart by less than a slot. It is far above the
  // largest budget if that is not enough.
  double slots = 0;
};

// Changes only the packets. Each step evaluates at the budget that the last one found.
LeanDesign fewest_slots(const Problem& problem, Design design, Watched watched,
                        double trust = Search::kWideTrust);

// Tries every other choice in turn too: modes, the edge of the spread and the order of the slots.
// It keeps a change that saves slots once the packets are balanced again.
LeanDesign leanest_design(const Problem& problem, const FirstGuess& guess,
                          const FixedSpread& fixed);

// The spread to guess for.
Spread widest_spread(const Problem& problem, const FixedSpread& fixed);

// The promise that would save most slots if it were eased. Nothing if none is watched.
std::optional<std::uint32_t> limiting_promise(const Problem& problem, const LeanDesign& lean);

}  // namespace layercast::inline planner
