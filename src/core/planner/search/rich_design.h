// The best use of a whole budget: which layers are sent at all, in which modes and how many
// packets.
#pragma once

#include "core/planner/search/first_guess.h"

namespace layercast::inline planner {

// A layer is worth nothing until it has nearly all that it needs, so no small step leads to sending
// one more. This starts afresh for each top layer, from the highest that fits, until a lower one
// cannot do better. `rich` is a start for its own top layer, and `lean` for the others.
Evaluation richest_design(Search& search, Goal goal, const Design& lean, const Design& rich);

// Tries other modes for each layer that is sent.
Evaluation with_richest_modes(Search& search, Goal goal, const FirstGuess& guess, Evaluation best);

}  // namespace layercast::inline planner
