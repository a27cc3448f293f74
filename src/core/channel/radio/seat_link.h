// What one seat's SINR loses in one mode.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/channel/packet_span.h"
#include "core/channel/radio/propagation.h"
#include "core/channel/radio/radio_link.h"
#include "core/channel/slot_bits.h"

namespace layercast::inline channel {

// A block, as the phones of one link meet it. It refers to the link and the times, and serves one
// thread.
class RadioBlock {
 public:
  // Its slots start at these rising times after `start_ms` of the run.
  RadioBlock(const RadioLink& link, double start_ms, std::span<const double> slots_ms,
             PacketSpan span = {});

  // `random` names the phone, and is the same for all its blocks.
  void turn_to(const Random& random, double placement);
  // Sets the bits of the slots that this phone would lose in the mode.
  void draw(std::size_t mode, SlotWords lost) const;

 private:
  // Of a packet that lies in several spells of the drift.
  void draw_across_spells(std::uint32_t slot, const auto& level_at, SlotWords lost) const;
  // The first slot from `begin` up to `end` whose time in the run is not `is_early`.
  std::uint32_t first_past(std::uint32_t begin, std::uint32_t end, const auto& is_early) const;

  const RadioLink* link_;
  double start_ms_;
  std::span<const double> slots_ms_;
  PacketSpan span_;
  // Of each subframe, and the least in each slot. All are empty unless the link follows the fading
  // process.
  std::vector<std::uint64_t> times_;
  std::vector<float> subframe_powers_;
  std::vector<float> powers_;
  Random random_{Stream::kRadioLink, {}};
  double placement_ = 0;
};

// Refers to the link's propagation.
class SeatLink {
 public:
  SeatLink(const RadioLink& link, double placement, std::size_t mode);

  const Propagation& propagation() const { return *propagation_; }
  // Among the propagation's.
  std::size_t mode() const { return mode_; }
  double mean_loss() const { return propagation_->mean_loss_at(margin_db_, mode_); }
  // Exact for a signal that neither fades nor drifts. Otherwise no promise rests on it.
  double packet_loss(const PacketSpan& span) const;
  // Whether each slot is lost by itself, with the mean loss.
  bool is_memoryless() const { return is_independent_ || !propagation_->varies(); }
  bool drifts() const { return !is_independent_ && propagation_->drifts(); }
  double spell_ms() const { return 1000 * propagation_->drift().every_s; }

  // During one spell of the drift.
  double margin_db(int drift_step = 0) const {
    return margin_db_ + propagation_->drift().offset_db(drift_step);
  }
  float level(int drift_step) const { return propagation_->level_at(margin_db(drift_step), mode_); }

 private:
  const Propagation* propagation_;
  std::size_t mode_;
  double margin_db_;
  bool is_independent_;
};

}  // namespace layercast::inline channel
