// The order of a segment's slots.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/plan.h"

namespace layercast::inline planner {

// How one layer departs from an even spread. Both numbers are multiples of its source packets,
// so that a shape carries over to segments of other sizes.
struct LayerShape {
  // The packets at each end of the segment. A fade that takes the whole middle most often spares
  // one end, so slots there are worth more to the phones with the longest fades.
  double ends = 0;
  // The other packets go in runs of this many, so that a short break in a fade can hold enough.
  double run = 0;

  bool operator==(const LayerShape&) const = default;
};

struct Shape {
  // Layers past the last entry are spread evenly.
  std::vector<LayerShape> layers;
  // Whether layers take turns at the ends. Otherwise each lower layer lies outside the next.
  bool shared_ends = false;

  bool operator==(const Shape&) const = default;
};

using Packets = std::vector<std::uint32_t>;

std::uint64_t total(std::span<const std::uint32_t> packets);
Packets packets_of(std::span<const LayerAllocation> layers);

// Gives each layer its `packets`, which must fit the budget, and lays them out in slots.
Allocation allocate(std::span<const LayerAllocation> layers, std::span<const std::uint32_t> packets,
                    const Shape& shape, std::uint32_t budget);

// The same order of packets in every slot of a budget that holds them. Each new packet repeats
// the layer of an old one, at even steps that start `phase`, in [0, 1), of a step into the segment.
Allocation stretched(const Allocation& allocation, std::uint32_t budget, double phase);

// A layer with the slots that carry it.
struct PlacedLayer {
  PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots);

  LayerAllocation allocation;
  std::vector<std::uint32_t> slots;
  // The slots of the source packets, one round after another, and of the repair packets.
  std::vector<std::uint32_t> source_slots;
  std::vector<std::uint32_t> repair_slots;
};

std::vector<PlacedLayer> place(const Allocation& allocation);

// The same, as a phone meets it. Only a header can tell that the base layer is empty, so such a
// layer is one packet for which any packet of the segment will do.
std::vector<PlacedLayer> place_as_heard(const Allocation& allocation);

}  // namespace layercast::inline planner
