// A layer with the slots that carry it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/coding/plan.h"

namespace layercast::inline planner {

struct PlacedLayer {
  PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots)
      : allocation(layer), slots(std::move(its_slots)) {}

  // Whether all its repair packets are dense rows, which the recursion follows exactly.
  bool is_dense() const { return allocation.code.weight == 0 && allocation.code.density == 1; }
  // Without XOR rows the source packets come first, if they are sent, and the rest are random rows.
  std::size_t sources_sent() const {
    return allocation.code.copies == 0
               ? 0
               : std::min<std::size_t>(allocation.source_packets, slots.size());
  }

  LayerAllocation allocation;
  std::vector<std::uint32_t> slots;
};

bool has_xor_rows(std::span<const PlacedLayer> layers);

// Slots are counted among those of the schedule that are not idle.
std::vector<PlacedLayer> place(const Allocation& allocation);

}  // namespace layercast::inline planner
