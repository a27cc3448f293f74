// Turns a design into packets, codes and the order of the slots.
//
//   1111222 4323423432 111 4234324323 111 4324234323 2221111
//    ends              run                            ends
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/search/design.h"
#include "core/planner/search/problem.h"

namespace layercast::inline planner {

using Packets = std::vector<std::uint32_t>;

// Whole numbers in proportion to `shares` that add up to `total`. All go to the first if the shares
// are all 0.
Packets apportion(std::span<const double> shares, std::uint32_t total);

// For each layer, its rate times its source packets.
std::vector<double> wanted_packets(const Problem& problem, const Design& design);

// The same design with the rates of these packets.
Design with_packets(const Problem& problem, Design design, std::span<const double> packets);

// The layer's code, with smaller groups where the design's would outgrow the field.
LayerAllocation allocate_layer(const Problem& problem, const Design& design, std::size_t layer,
                               std::uint32_t packets);

// Fills all the slots, with the scenario's own packets if it has any. Its schedule counts used
// slots.
Allocation allocate(const Problem& problem, const Design& design, const UsedSlots& slots);

}  // namespace layercast::inline planner
