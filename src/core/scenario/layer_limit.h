// The limit on a layer's source packets, which closes the smaller modes to a large layer.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

std::uint64_t most_layer_bytes(const Scenario& scenario, std::size_t mode);

// Whether the layer is within the limit in that mode, in every segment.
bool has_room_for_layer(const Scenario& scenario, std::size_t mode, std::size_t layer);

// The same, but the largest mode is always open. A scenario is refused unless that has room, and
// one that a search makes up needs a mode.
bool is_mode_open(const Scenario& scenario, std::size_t mode, std::size_t layer);

bool is_mode_open_to_all(const Scenario& scenario, std::size_t mode);

}  // namespace layercast::inline scenario
