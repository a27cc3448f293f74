// Draws hundreds of a chain's paths at once, optionally leaning towards heavy loss.
#pragma once

#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/planner/lanes.h"
#include "core/planner/slot_chain.h"

namespace layercast::inline planner {

// The chain in which a path that loses n slots is exp(tilt * n - log_norm) times as likely as in
// the true one. This is again a chain, whose steps follow from a backward pass (Doob's transform).
struct TiltedChain {
  TiltedChain(const SlotChain& truth, double its_tilt);

  // Kullback-Leibler, from the true chain: its paths are about exp(-divergence) rare there.
  double divergence() const;

  double tilt;
  double log_norm = 0;
  double loss_good = 0;
  double loss_bad = 1;
  // For each slot, the chance of the bad state after a good one, and after a bad one.
  std::vector<double> bad_after_good;
  std::vector<double> bad_after_bad;
};

// The tilt under which losses as rare as exp(-divergence) are typical.
double tilt_for(const SlotChain& chain, double divergence);

class ChainSampler {
 public:
  // One chain for each word of lanes.
  explicit ChainSampler(std::span<const TiltedChain, kLaneWords> chains);

  // For each slot, the paths that hear it.
  std::vector<Lanes> draw(Random random) const;

  // Two chances for each word, as binary fractions: one for the paths in each state.
  struct Chances {
    Lanes if_good;
    Lanes if_bad;
  };

 private:
  std::vector<Chances> turns_bad_;
  Chances loses_;
  bool loses_only_when_bad_ = true;
};

}  // namespace layercast::inline planner
