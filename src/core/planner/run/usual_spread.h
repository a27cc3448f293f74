#pragma once

#include <cstdint>

#include "core/planner/problem.h"

namespace layercast::inline planner {

// The longest spread that the planner takes by itself. It leaves a phone the time for the counted
// work of its dearest segment: at least 50 ms, and at most a quarter of the deadline. It depends on
// neither the budget nor the channels.
std::uint32_t usual_spread_ms(const Problem& problem);

}  // namespace layercast::inline planner
