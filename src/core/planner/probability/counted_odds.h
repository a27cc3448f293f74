// How often a draw of rows fails one fixed pattern of losses, from counts of what was heard.
//
// For random rows that is their rank's odds. For XOR rows it is an estimate that errs high, and no
// proof. It serves on traces, whose offsets are too many to decode each with many draws, and adds
// up the ways in which rows fall short:
//
//   - lost source packets that are in no row heard, which each take a dense row;
//   - blocks that are lost whole. Every row has one packet of each, so two cannot be told apart,
//     and all but the first take a dense row too;
//   - rows without a lost packet, which each waste a spare packet;
//   - any other dependency, as among uniform rows over GF(2).
//
// Counts do not tell which copies repeat each other, so XOR rows beside copies always fail here.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/planner/probability/placed_layer.h"
#include "core/planner/probability/rank.h"

namespace layercast::inline planner {

// For one thread.
class CountedOdds {
 public:
  // Source packets, XOR rows and random rows.
  static constexpr std::size_t kKinds = 3;
  using Heard = std::array<std::int32_t, kKinds>;

  explicit CountedOdds(const PlacedLayer& layer);

  const std::vector<std::uint32_t>& slots(std::size_t kind) const { return slots_[kind]; }
  // Below 0 the layer fails whatever the draw.
  std::int32_t spare(const Heard& heard) const { return heard[1] + heard[2] - lost(heard); }
  double failure(const Heard& heard) const {
    return layer_.code.weight > 0 ? with_xor_rows(heard) : rank_->failure(lost(heard), heard[2]);
  }

 private:
  std::int32_t lost(const Heard& heard) const {
    return std::max(static_cast<std::int32_t>(layer_.source_packets) - heard[0], 0);
  }
  double with_xor_rows(const Heard& heard) const;

  LayerAllocation layer_;
  RankOdds* rank_;
  std::array<std::vector<std::uint32_t>, kKinds> slots_;
};

}  // namespace layercast::inline planner
