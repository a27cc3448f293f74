// Every choice that the search makes. It is free of sizes and of the budget, so that what was found
// for one segment is a good start for the next.
#pragma once

#include <cstdint>
#include <vector>

#include "core/timeline/timeline.h"

namespace layercast::inline planner {

// How a layer departs from an even share of every stretch of the block.
struct LayerOrder {
  // Its packets at each end of the block, for each source packet. A fade that takes the whole
  // middle most often spares one end, so slots there are worth more to the phones with the longest
  // fades.
  double ends = 0;
  // At the ends, lower tiers lie outside higher ones, and the layers of one tier take turns.
  std::uint32_t tier = 0;
  // 0 spreads its other packets evenly over the slots, and 1 over the time. A block's head and tail
  // are thinner than its middle, so the two differ. Only the differences between layers count.
  double by_time = 0;
  // They go in runs of so many for each source packet, so that a short break in a fade holds
  // enough.
  double run = 0;

  bool operator==(const LayerOrder&) const = default;
};

struct LayerDesign {
  // Packets for each source packet. The slots are shared out in this proportion.
  double rate = 0;
  std::uint8_t mode = 0;
  LayerOrder order;
  // About so many source packets make a group of the code. 0 leaves the layer whole.
  double group_size = 0;
  // The share of the repair packets that are global rows.
  double global_share = 0;

  bool operator==(const LayerDesign&) const = default;
};

struct Design {
  std::vector<LayerDesign> layers;
  Spread spread;
  // Shifts the layers against each other by part of a step, in case they fall in step with the
  // losses.
  std::uint32_t dither = 0;

  bool operator==(const Design&) const = default;
};

}  // namespace layercast::inline planner
