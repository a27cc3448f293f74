// A layer with the slots that carry it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/plan.h"

namespace layercast::inline planner {

// Its first slots are known to carry source packets, and each of those that is heard leaves the
// rows one unknown less. In the shuffled code no slot's kind is known, so all count as rows, and
// there are always K unknowns. The older codes of stored runs are taken for the systematic one.
struct PlacedLayer {
  PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots);

  std::span<const std::uint32_t> source_slots() const { return std::span(slots).first(sources); }
  std::span<const std::uint32_t> row_slots() const { return std::span(slots).subspan(sources); }
  // With a `density` of the user's, which no recursion follows.
  bool is_sparse() const { return allocation.as_random().density < 1; }

  PlacedLayer without(const auto& is_lost) const {
    PlacedLayer left = *this;
    left.sources -= std::ranges::count_if(source_slots(), is_lost);
    std::erase_if(left.slots, is_lost);
    return left;
  }

  LayerAllocation allocation;
  std::vector<std::uint32_t> slots;
  std::size_t sources = 0;
};

// Slots are counted among those of the schedule that are not idle.
std::vector<PlacedLayer> place(const Allocation& allocation);

}  // namespace layercast::inline planner
