// What one seat's SINR loses in one mode.
//
// A phone has one Poisson clock, and each tick has one uniform number. A low number starts a fade
// and a high one ends it, by limits that follow from the margin:
//
//   sturdy mode   |bad|    stays as it is    |        good        |
//   fast mode     |   bad   |       stays as it is       |  good  |
//
// So each mode is exactly a two-state chain, and a sturdy mode's fades lie within a fast one's.
// The clock thus gives a state for every margin at every time, and the drift only picks the margin.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "core/base/random.h"
#include "core/channel/radio/propagation.h"
#include "core/channel/radio/radio_link.h"

namespace layercast::inline channel {

struct TickLimits {
  double bad_below = 0;
  double good_from = 0;
};

// Refers to the link's propagation.
class SeatLink {
 public:
  // Takes the slots from `begin` up to, but not including, `end`.
  using Lose = std::function<void(std::uint32_t begin, std::uint32_t end)>;

  SeatLink(const RadioLink& link, double placement, std::size_t mode);

  const Propagation& propagation() const { return *propagation_; }
  double mean_loss() const { return propagation_->mean_loss_at(margin_db_); }
  bool drifts() const { return !is_independent_ && propagation_->drifts(); }

  // During one spell of the drift. Without any, it is the whole law.
  TwoStateChain chain_at(double offset_db = 0) const;
  TickLimits limits(int drift_step) const;
  // From one tick to the next, on average. Without fading, each slot has one tick instead.
  std::optional<double> tick_ms() const;
  double spell_ms() const { return 1000 * propagation_->drift().every_s; }

  // For slots that start at these rising times after `start_ms` of the run. `random` names the
  // phone, and is the same for all its blocks and modes.
  void draw(const Random& random, double start_ms, std::span<const double> slots_ms,
            const Lose& lose) const;

 private:
  const Propagation* propagation_;
  double margin_db_;
  bool is_independent_;
};

}  // namespace layercast::inline channel
