#pragma once

#include "core/coding/code.h"

namespace layercast::inline planner {

// The chance that a phone with independent losses hears enough packets, but dependent ones.
double chance_of_bad_draw(const LayerAllocation& layer, double loss);

}  // namespace layercast::inline planner
