// What one collector knows of one host: its last beat, and the order that it has yet to answer.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/standins/messages.h"
#include "cluster/standins/rules.h"

namespace layercast::inline standins {

class HostView {
 public:
  void hear(HostBeat beat, Instant now, const StandInRules& rules);
  // Its link has closed, and taken any order with it.
  void lose();
  // Brings the next four up to date.
  void look(Instant now, const StandInRules& rules);

  // It is able, and not silent. Otherwise it carries nothing.
  bool counts() const { return counts_; }
  bool is_fresh() const { return is_fresh_; }
  // Its beats have come for a while without a break. So they are no backlog from a host that has
  // died since, and it has brought the other collectors' vouches. A collector that has just
  // started, woken or regained its links thus moves nothing by its own gaps.
  bool is_established() const { return is_established_; }
  // No claim of its has lapsed within the probation.
  bool is_reliable() const { return is_reliable_; }

  bool was_ever_heard() const { return heard_at_.has_value(); }
  // Less the guests that it has been told to release.
  const HostBeat& beat() const { return beat_; }
  // Those that it has been told to take.
  const GuestSeats& asked() const { return asked_; }
  // The phones that it would then play, with its own.
  std::uint64_t load() const { return beat_.carries + beat_.guests.count() + asked_.count(); }
  std::uint64_t free_room(bool with_reserve) const;
  // What its clock would show, if messages took no time.
  Instant host_time(Instant now) const;

  // It has one order at a time. These three draft the next.
  bool takes_orders() const { return is_fresh_ && !ordered_at_; }
  void give(SeatStretch stretch);
  void release(SeatStretch stretch);
  void have_play(std::uint32_t own_places);
  // Nothing if there is no draft.
  std::optional<GuestOrder> issue(Instant now);

 private:
  HostBeat beat_;
  std::optional<Instant> heard_at_;
  std::optional<Instant> lapsed_at_;
  Instant fresh_since_;
  bool counts_ = false;
  bool is_fresh_ = false;
  bool is_established_ = false;
  bool is_reliable_ = false;

  GuestSeats asked_;
  bool has_draft_ = false;
  std::optional<Instant> ordered_at_;  // By the host's clock.
};

}  // namespace layercast::inline standins
