// A sample of all phones' channels at the scenario's budget, for choices that weigh the whole
// crowd: bitrate and decoding work.
#pragma once

#include <vector>

#include "planner/seat.h"
#include "scenario/scenario.h"

namespace layercast {

// The paths' weights add up to 1 over all blocks.
using Crowd = std::vector<PathBlock>;

Crowd sample_crowd(const Scenario& scenario);

}  // namespace layercast
