// The one rule for the order of slots: each layer's share of each stretch of a block's time.
//
//   cells    ||| |  |   |    |     |     |    |   |  | |||
//   base     ###########-------------------------#########     A fade that takes the whole middle
//   top      ...........#########################.........     most often spares one end.
//
// A segment rescales the profile to its own packets, so one serves a whole run.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/channels/phone_channel.h"

namespace layercast::inline planner {

inline constexpr std::size_t kCells = 32;

using PerCell = std::array<double, kCells>;
using Packets = std::vector<std::uint32_t>;

// The slots of a block that carry packets, in cells of time that are finest at its two ends.
struct Block {
  // `used` of the timeline's slots, at even steps.
  Block(const Timeline& timeline, std::uint32_t used);

  std::uint32_t size() const { return slots.size(); }
  std::uint32_t slots_in(std::size_t cell) const { return starts[cell + 1] - starts[cell]; }

  UsedSlots slots;
  std::array<std::uint32_t, kCells + 1> starts{};
};

struct Profile {
  static Profile even(std::size_t layers);

  // For each layer, its packets in each cell's slots. Each row adds up to the layer's `packets`,
  // and each cell nearly to its slots (Sinkhorn's scaling).
  std::vector<PerCell> scaled_to(const Block& block, std::span<const std::uint32_t> packets) const;

  // The layer of each slot, from 1. The packets must add up to the block's slots. A dither shifts
  // the layers against each other by part of a step, in case they fall in step with the losses.
  std::vector<std::uint8_t> deal(const Block& block, std::span<const std::uint32_t> packets,
                                 std::uint32_t dither = 0) const;

  // About the slots that so many packets of one layer get, whatever the others are.
  std::vector<std::uint32_t> slots_of(const Block& block, std::size_t layer,
                                      std::uint32_t packets) const;

  // For each layer and cell, how densely it lies there. None is 0.
  std::vector<PerCell> densities;
  // So many packets of a layer go in a row. Losses that alternate never take both of a pair.
  std::uint32_t run = 1;
};

// Whole numbers in proportion to `shares` that add up to `total`. All go to the first if the shares
// are all 0.
Packets apportion(std::span<const double> shares, std::uint32_t total);

}  // namespace layercast::inline planner
