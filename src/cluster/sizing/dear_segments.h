// Which of a run's segments might cost its phones most. Sizes and losses only nominate them, since
// a model of the cost would have to follow every change to the codes.
#pragma once

#include <cstdint>
#include <set>

#include "core/planner/planner.h"

namespace layercast::inline sizing {

// The largest segments, in each kind of weather that events and shared fades bring.
std::set<std::uint32_t> candidates_for_dearest(const Planner& planner);

}  // namespace layercast::inline sizing
