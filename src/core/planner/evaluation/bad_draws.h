// All phones hear the same repair packets, so a segment whose coefficients fell badly fails many
// of them at once. That changes no phone's odds, but it does change the luck of a short run.
#pragma once

#include <span>

#include "core/planner/evaluation/evaluator.h"
#include "core/planner/probability/run_risk.h"

namespace layercast::inline planner {

// Phones fail on the same dependency when one phone that heard all their packets would. Merging the
// paths of two and of three phones, under one path of the shared fades, so gives moments of the
// share that a draw fails. This clump matches them. Its `fraction` is of all outcomes.
Clump bad_draws(const UsedSlots& slots, std::span<const PlacedLayer> layers, const Group& group,
                const Sampling& sampling);

}  // namespace layercast::inline planner
