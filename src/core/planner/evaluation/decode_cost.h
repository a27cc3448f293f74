#pragma once

#include <cstdint>
#include <span>

#include "core/coding/cost.h"
#include "core/planner/probability/placed_layer.h"
#include "core/planner/sampling/path_sampler.h"

namespace layercast::inline planner {

// What a layer costs the mean of these paths. `gets_there` is each path's chance of having decoded
// the layers below, and is empty if they all have.
DecodeCost mean_decode_cost(std::span<const PathBatch> batches, const PlacedLayer& layer,
                            std::uint32_t packet_bytes, std::span<const float> gets_there = {});

}  // namespace layercast::inline planner
