#include "core/planner/probability/placed_layer.h"

#include <utility>

#include "core/base/random.h"

namespace layercast::inline planner {

PlacedLayer::PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots)
    : allocation(layer), slots(std::move(its_slots)) {
  if (layer.code.copies > 0 && !layer.code.shuffled)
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

std::uint64_t key_of(std::span<const PlacedLayer> layers) {
  std::uint64_t key = 0;
  const auto take = [&](std::uint64_t value) {
    key = Random(Stream::kPlanCertificate, {key, value}).next();
  };
  for (const PlacedLayer& layer : layers) {
    take(layer.allocation.source_packets);
    take(layer.allocation.mode);
    std::uint64_t slots = 0;
    for (const std::uint32_t slot : layer.sources > 0 ? layer.source_slots() : layer.row_slots()) slots = slots * 0x9e3779b97f4a7c15 + slot;
    take(slots);
    take(layer.row_slots().size());
  }
  return key;
}

}  // namespace layercast::inline planner
