// Seeded scenarios that the planner was not tuned to: 1 to 8 layers, 1 to 16 groups of very
// different sizes, segments of 50 ms to 4 s, and every kind of chain.
#pragma once

#include <cstdint>

#include "core/scenario/scenario.h"

namespace layercast {

// No layer has more than `most_packets` source packets. The budget is left for the caller to set.
Scenario untuned_scenario(std::uint64_t seed, std::uint32_t most_packets);

}  // namespace layercast
