// A chain whose paths are made exp(tilt) times likelier for each slot that they lose. That is again
// a chain (Doob's transform), whose chances follow from one pass backwards over the slots.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/planner/channels/chain/coins.h"
#include "core/planner/channels/phone_channel.h"

namespace layercast::inline planner {

// What draws one chain in each word of the lanes. A word that was never set loses nothing.
struct ChainTable {
  // For each slot, the chance of the bad state, after a good and after a bad one.
  std::vector<Chances> turns;
  // For each slot, the least scale at which Coins::toss_few() can draw its turn.
  std::vector<std::uint8_t> scales;
  // The chance of loss, in the good and in the bad state.
  Chances losses;
  // Whether every bad slot is lost and no other, so that `losses` need no coins.
  bool is_on_off = true;
};

using Tilts = std::array<double, kLaneWords>;

class TiltedChain {
 public:
  TiltedChain(const TwoStateChain& chain, double phase, const UsedSlots& slots);

  // ln E[exp(tilt * slots lost)], for several tilts in one pass.
  Tilts log_moments(const Tilts& tilts) const;

  // Sets each word for its tilt, and returns their log moments.
  Tilts fill(const Tilts& tilts, ChainTable& table) const;
  // Sets one word for the chain as it is.
  void fill_plainly(std::size_t word, ChainTable& table) const;

 private:
  Tilts pass(const Tilts& tilts, const auto& note_turns) const;
  void prepare(ChainTable& table) const;

  TwoStateChain chain_;
  std::vector<double> memory_;  // From the slot before.
};

// For each of the rising `entropies`, the tilt at which the chains together are that many nats from
// the truth (Kullback-Leibler). An event of chance e^-n is typical at about n nats.
Tilts tilts_for(std::span<const TiltedChain> chains, std::uint32_t slots, const Tilts& entropies);

}  // namespace layercast::inline planner
