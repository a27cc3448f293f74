#include "core/planner/probability/placed_layer.h"

#include <utility>

namespace layercast::inline planner {

PlacedLayer::PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots)
    : allocation(layer), slots(std::move(its_slots)) {
  if (layer.as_random().copies > 0 && !layer.has_count_law())
    sources = std::min<std::size_t>(layer.source_packets, slots.size());
}

std::vector<PlacedLayer> place(const Allocation& allocation) {
  std::vector<std::vector<std::uint32_t>> slots(allocation.layers.size());
  for (std::size_t layer = 0; layer < slots.size(); ++layer)
    slots[layer].reserve(allocation.layers[layer].packets);
  std::uint32_t used = 0;
  for (const std::uint8_t layer : allocation.schedule) {
    if (layer > 0) slots[layer - 1].push_back(used++);
  }
  std::vector<PlacedLayer> layers;
  layers.reserve(slots.size());
  for (const LayerAllocation& layer : allocation.layers) {
    layers.emplace_back(layer, std::move(slots[layers.size()]));
  }
  return layers;
}

}  // namespace layercast::inline planner
