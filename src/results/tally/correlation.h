#pragma once

#include "core/scenario/scenario.h"
#include "results/tally/share.h"

namespace layercast::inline results {

// What the channel of that group, with the events that strike it, says of its misses.
Correlation correlation_of(const Scenario& scenario, std::size_t index);

}  // namespace layercast::inline results
