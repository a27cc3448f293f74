// A phone's channel as a two-state chain over a segment's slots, and one layer's exact odds on it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/channel/channel.h"
#include "core/coding/code.h"

namespace layercast::inline planner {

struct SlotChain {
  // The channel must have a chain.
  SlotChain(const Channel& channel, const FrameTiming& timing);

  double mean_loss() const { return chain.loss_good + chain.bad_share * fade_depth(); }
  double fade_depth() const { return chain.loss_bad - chain.loss_good; }
  // Whether every slot is lost independently of the others.
  bool independent() const;

  Chain chain;
  // Between each slot and the one before it. The first has none.
  std::vector<double> memory;
};

struct ExactOdds {
  double failure = 0;
  // About how much less it would be with one more packet, spread among the others.
  double gain = 0;
};

// Whether exact_odds() holds for the code: dense repair after at most one round of the source.
constexpr bool has_exact_odds(const LayerCode& code) {
  return code.density == 1 && code.copies <= 1;
}

// The chance that the packets heard in `slots` do not reach full rank, by a recursion over (state
// of the chain, rank). It holds for any slots, and errs only upwards, by less than 1e-15.
ExactOdds exact_odds(const SlotChain& chain, const LayerAllocation& layer,
                     std::span<const std::uint32_t> slots);

}  // namespace layercast::inline planner
