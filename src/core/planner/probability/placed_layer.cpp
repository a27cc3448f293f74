#include "core/planner/probability/placed_layer.h"

#include <utility>

#include "core/base/random.h"

namespace layercast::inline planner {

PlacedLayer::PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots)
    : allocation(layer), slots(std::move(its_slots)) {
  for (std::uint32_t number = 0; number < slots.size(); ++number) {
    const bool is_global = layer.role_of(number).kind == PacketKind::kGlobal;
    (is_global ? global_slots : other_slots).push_back(slots[number]);
  }
}

std::vector<PlacedLayer> place(const Allocation& allocation) {
  std::vector<std::vector<std::uint32_t>> slots(allocation.layers.size());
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
    for (const std::uint32_t slot : layer.other_slots) slots = slots * 0x9e3779b97f4a7c15 + slot;
    take(slots);
    take(layer.global_slots.size());
    const LayerCode& code = layer.allocation.code;
    if (code.weight > 0) take(code.weight * 256 + code.copies);
  }
  return key;
}

}  // namespace layercast::inline planner
