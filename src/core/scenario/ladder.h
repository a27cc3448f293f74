// Which layers a layer rests on. A plan has the layers of all streams in one row, while targets and
// outcomes count within a stream:
//
//     stream          main        goal-cam
//     in the plan     1  2  3     4  5
//     target          1  2  3     1  2
#pragma once

#include <bitset>
#include <cstdint>
#include <span>

#include "core/coding/plan.h"

namespace layercast::inline scenario {

// By a layer's index in the plan.
using LayerSet = std::bitset<kMaxLayers>;

// One stream's layers: the plan's from the index `first` up to, but not including, `end`.
struct Ladder {
  std::uint32_t layers() const { return end - first; }
  bool has(std::size_t index) const { return first <= index && index < end; }
  // A target's number in the plan. Both count from 1, with 0 for none.
  std::uint32_t in_plan(std::uint32_t target) const { return target > 0 ? first + target : 0; }
  // The index of the lowest layer that this target rests on.
  std::uint32_t first_needed_for(std::uint32_t target) const {
    return renditions && target > 0 ? first + target - 1 : first;
  }

  // Of a list with an item for each of the plan's layers: its own, and those that a target rests
  // on.
  auto part_of(auto& all) const { return std::span(all).first(end).subspan(first); }
  auto needed_for(std::uint32_t target, const auto& all) const {
    return std::span(all).first(first + target).subspan(first_needed_for(target));
  }

  // What a phone that loses nothing plays. Renditions below it need not be sent.
  std::uint32_t highest_sent(const Allocation& allocation) const {
    std::uint32_t highest = 0;
    for (std::uint32_t layer = 0; const LayerAllocation& its : part_of(allocation.layers)) {
      if (its.packets >= its.source_packets && (renditions || highest == layer))
        highest = layer + 1;
      ++layer;
    }
    return highest;
  }

  std::uint32_t first = 0;
  std::uint32_t end = 0;
  // Each is a whole video, and rests on no other. Otherwise each rests on all from `first`.
  bool renditions = false;
};

}  // namespace layercast::inline scenario
