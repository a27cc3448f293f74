// A host's side of moving phones: what it offers, and what it plays. It touches no socket or clock,
// and is told nothing of any phone's layers.
//
// It obeys any collector, and keeps its guests until one releases them or it has no time for them.
// Whatever it is told, it holds no guest beyond its speed, and none unless it has time for its own.
//
// A probe forecasts what it has time for, and its TrackRecord bounds what it claims of that. It
// goes on playing a lapsed claim until another host has taken it, so a lapse never leaves a phone
// out.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "cluster/standins/messages.h"
#include "cluster/standins/rules.h"
#include "cluster/standins/track_record.h"

namespace layercast::inline standins {

class StandIn {
 public:
  // Keeps a reference to the homes. `speed` is as for note_speed(). It is not yet able.
  StandIn(const Homes& homes, std::uint32_t host, std::uint64_t incarnation, std::uint32_t speed,
          Instant now, const StandInRules& rules = {});

  // After each call of these four, the collectors are owed a beat. After obey(), only if it
  // returns true.
  //
  // Once every `rules.beat`: how many phones the host could play in a frame's time, by the timing
  // of a made-up cohort. One stray timing changes nothing.
  void note_speed(std::uint32_t phones, Instant now);
  // In the order of the segments.
  void note_turn(const PlayedTurn& turn, Instant now);
  // It is able while it has the feed and is not leaving. Otherwise others take its phones and its
  // guests, and it plays on with the blocks that it has.
  void set_able(bool is_able, Instant now);
  // It drops an order that is stale, or rests on a state that another has changed. Throws BadInput
  // for places that this host may not play.
  [[nodiscard]] bool obey(const GuestOrder& order, Instant now);

  HostBeat beat(Instant now) const;

  // It plays so many of its own places, from the first. Stand-ins have the rest.
  std::uint32_t own_places() const { return std::max(plays_, std::min(affords_, record_.tries())); }
  const GuestSeats& guests() const { return guests_; }

 private:
  std::uint32_t speed() const;
  std::uint32_t usable(std::uint32_t phones) const;
  std::uint32_t carries() const { return std::min(affords_, record_.places()); }
  void fit(Instant now);

  const Homes& homes_;
  const StandInRules rules_;
  const std::uint32_t host_;
  const std::uint32_t seats_;
  const std::uint64_t incarnation_;
  std::uint64_t version_ = 0;

  std::array<std::uint32_t, 3> timings_;  // The latest first.
  // Its room goes by the least of these, so a machine with noisy timings keeps more slack.
  // What the latest allows beyond that is its reserve.
  std::array<std::uint32_t, 8> speeds_;
  Instant timed_at_;
  Instant steady_since_;
  bool is_able_ = false;
  TrackRecord record_{seats_, rules_};
  std::uint32_t affords_ = seats_;  // Of its own places, by its speed.
  std::uint32_t plays_ = seats_;    // At least: the collectors count on that.
  GuestSeats guests_;
};

}  // namespace layercast::inline standins
