// The largest video of constant sizes that a budget carries.
#pragma once

#include <optional>

#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// With the uncut video's mean sizes in every segment.
Scenario at_mean_sizes(Scenario scenario);

// For the highest ladder: the mode in which the limit on a layer's packets ended it, if not the
// budget.
std::optional<std::uint8_t> mode_at_its_limit(const Scenario& steady);

// In the proportions of those, to 0.25%. They have been planned and certified in the scenario's
// budget. No layer goes beyond that limit. Nothing if no video fits.
std::optional<LayerSizes> highest_ladder(const Scenario& scenario);

}  // namespace layercast::inline planner
