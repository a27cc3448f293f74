#pragma once

#include "core/coding/code.h"

namespace layercast::inline planner {

// The law is far too high for a phone that loses next to nothing. Whatever that loses, it has at
// least P - lost more dense rows than unknowns. This is the lower of the two bounds.
double failure_if_lost(const LayerAllocation& layer, std::uint32_t lost);

// The chance that a phone with independent losses hears enough packets, but dependent ones.
double chance_of_bad_draw(const LayerAllocation& layer, double loss);

}  // namespace layercast::inline planner
