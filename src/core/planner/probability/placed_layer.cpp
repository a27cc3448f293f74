#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

bool has_xor_rows(std::span<const PlacedLayer> layers) {
  return std::ranges::any_of(
      layers, [](const PlacedLayer& layer) { return layer.allocation.code.weight > 0; });
}

std::vector<PlacedLayer> place(const Allocation& allocation) {
  std::vector<PlacedLayer> layers;
  layers.reserve(allocation.layers.size());
  for (const LayerAllocation& layer : allocation.layers)
    layers.emplace_back(layer, std::vector<std::uint32_t>()).slots.reserve(layer.packets);
  std::uint32_t used = 0;
  for (const std::uint8_t layer : allocation.schedule) {
    if (layer > 0) layers[layer - 1].slots.push_back(used++);
  }
  return layers;
}

}  // namespace layercast::inline planner
