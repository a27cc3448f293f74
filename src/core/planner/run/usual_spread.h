#pragma once

#include <cstdint>

#include "core/planner/problem.h"

namespace layercast::inline planner {

// The longest spread that the planner takes by itself.
std::uint32_t usual_spread_ms(const Problem& problem);

}  // namespace layercast::inline planner
