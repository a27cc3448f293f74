// What a phone's XOR rows leave for its dense rows to do, from the packets that it heard alone.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/code.h"
#include "core/coding/solvers/xor_solver.h"

namespace layercast::inline coding {

// The layer fails as often as `dense_heard` uniform rows are singular on `shortfall` unknowns.
struct XorOutcome {
  std::uint32_t lost = 0;  // Source packets with no copy heard.
  std::uint32_t inactive = 0;
  // If the repair packets heard are fewer than `lost`, only a lower bound, above `dense_heard`.
  std::uint32_t shortfall = 0;
  std::uint32_t dense_heard = 0;  // Only counted where peeling is not enough.
};

// For one thread. It stops allocating once it has met its largest system.
class ShortfallFinder {
 public:
  // For a valid layer with XOR rows. The seed is that of its repair_parameters().
  void reset(const LayerAllocation& layer, std::uint32_t seed);

  // Bit i % 64 of word i / 64 is set if the layer's packet i was heard. Later bits are not read.
  XorOutcome find(std::span<const std::uint64_t> heard);

 private:
  std::span<const std::uint32_t> find_lost(std::span<const std::uint64_t> heard);

  XorRows rows_;
  XorSolver solver_;
  // The numbers of the packets of each kind. Source packets are by copy, and then by column.
  std::vector<std::uint32_t> source_packets_;
  std::vector<std::uint32_t> xor_packets_;
  std::vector<std::uint32_t> dense_packets_;
  std::vector<std::uint32_t> xor_order_;  // The row in each of `xor_packets_`.
  std::uint32_t xor_limit_ = 0;
  std::vector<std::uint32_t> lost_;
};

}  // namespace layercast::inline coding
