// The video that goes on air: a pure function of the scenario and the segment.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "scenario/scenario.h"

namespace layercast {

LayerSizes layer_sizes(const Scenario& scenario, std::uint32_t segment);

// Each layer's bytes. Throws BadInput if a file of the video is unreadable or has changed size.
std::vector<Bytes> read_layers(const Scenario& scenario, std::uint32_t segment);

}  // namespace layercast
