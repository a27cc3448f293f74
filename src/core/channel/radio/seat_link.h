// What one seat's SINR loses in one mode. Phones and the planner's samples both draw it here.
//
// A phone has one Poisson clock, and each tick has one uniform number. A low number starts a fade
// and a high one ends it, by limits that follow from the margin:
//
//   sturdy mode   |bad|    stays as it is    |        good        |
//   fast mode     |   bad   |       stays as it is       |  good  |
//
// So each mode is exactly a two-state chain, and a sturdy mode's fades lie within a fast one's.
// Each spell of the drift has a clock of its own.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "core/base/random.h"
#include "core/channel/radio/propagation.h"
#include "core/channel/radio/radio_link.h"

namespace layercast::inline channel {

// Refers to the link's propagation.
class SeatLink {
 public:
  // Takes the slots from `begin` up to, but not including, `end`.
  using Lose = std::function<void(std::uint32_t begin, std::uint32_t end)>;

  SeatLink(const RadioLink& link, double placement, std::size_t mode);

  double mean_loss() const { return propagation_->mean_loss_at(margin_db_); }
  bool drifts() const { return !is_independent_ && propagation_->drifts(); }
  bool is_memoryless() const { return !drifts() && chain().is_memoryless(); }
  // The whole law, unless it drifts.
  TwoStateChain chain() const { return chain_at(margin_db_); }

  // For slots that start at these rising times after `start_ms` of the run. `random` names the
  // phone, and is the same for all its blocks and modes.
  void draw(const Random& random, double start_ms, std::span<const double> slots_ms,
            const Lose& lose) const;

 private:
  TwoStateChain chain_at(double margin_db) const;

  const Propagation* propagation_;
  double margin_db_;
  bool is_independent_;
};

}  // namespace layercast::inline channel
