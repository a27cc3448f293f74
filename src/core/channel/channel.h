// One phone's radio channel. All that it draws is a pure function of its arguments.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/channel/loss_model.h"
#include "core/channel/reception.h"
#include "core/timeline/frame_timing.h"

namespace layercast::inline channel {

// A channel as a two-state chain that starts in its stationary state.
struct Chain {
  double bad_share = 0;
  double loss_good = 0;
  double loss_bad = 1;
};

// Cheap to make, one for each phone and segment. It refers to the model.
class Channel {
 public:
  Channel(const LossModel& model, const FrameTiming& timing, double placement);

  double mean_loss() const { return loss_; }

  // Nothing for a trace, which can only be sampled.
  std::optional<Chain> chain() const;

  // The chain's memory L between two slots, from <= to: it turns from good to bad with chance
  // bad_share * (1 - L), and back with chance (1 - bad_share) * (1 - L).
  double memory(std::uint32_t from, std::uint32_t to) const;

  // Reuses the memory of `reception`.
  void draw(std::uint64_t seed, std::uint32_t phone, std::uint32_t segment,
            Reception& reception) const;

  // Only for a trace: the losses, without flips, of a segment that begins this share of the way
  // through the loop.
  void replay(double start, Reception& reception) const;

 private:
  void draw_lost_slots(Random random, std::span<std::uint64_t> lost) const;
  void draw_bad_slots(Random& random, std::span<std::uint64_t> bad) const;

  const LossModel* model_;
  FrameTiming timing_;
  double loss_;
};

}  // namespace layercast::inline channel
