// How much a phone's layers fail together, as the p of joined() in hazards.h.
#pragma once

#include <span>
#include <vector>

#include "core/planner/tables/odds_table.h"

namespace layercast::inline planner {

// Layers of about the packets that they get in a run, in slots of one block.
struct TypicalSegment {
  Block block;
  std::vector<std::vector<std::uint32_t>> slots;
  std::vector<std::uint8_t> modes;
};

// For each layer, its overlap with all that come before it in `order`. It is fitted on sampled
// paths, with each layer made to fail about as often as the lane's rarity.
std::vector<float> overlaps(const TypicalSegment& segment, const Lane& lane,
                            std::span<const std::size_t> order);

}  // namespace layercast::inline planner
