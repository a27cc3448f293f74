// A layer with the slots that carry it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/plan.h"

namespace layercast::inline planner {

struct PlacedLayer {
  PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots);

  // Whether all its repair packets are dense rows, which the recursion follows exactly.
  bool is_dense() const { return allocation.code.weight == 0 && allocation.code.density == 1; }

  LayerAllocation allocation;
  std::vector<std::uint32_t> slots;
  // The random rows, and all the others: source packets, with any copies and XOR rows. An ideal
  // code leaves its random rows K unknowns, less one for each of the others that is heard.
  std::vector<std::uint32_t> global_slots;
  std::vector<std::uint32_t> other_slots;
};

// Slots are counted among those of the schedule that are not idle.
std::vector<PlacedLayer> place(const Allocation& allocation);

// For the paths of a certificate. It differs between layers that are sent differently.
std::uint64_t key_of(std::span<const PlacedLayer> layers);

}  // namespace layercast::inline planner
