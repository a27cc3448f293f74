// Keeps the ring's Seating, and knows whose phone each position in its lists is. It touches no
// process or clock.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/receiver/seating.h"
#include "cluster/standins/seats.h"
#include "results/format/guests.h"

namespace layercast::inline host {

class GuestBook {
 public:
  // How far the unsealed segments have come.
  struct Progress {
    // An earlier one keeps its own places, since its stand-ins may have sealed it.
    std::uint32_t first_in_turn = 0;
    // An earlier one may be in play, so it keeps its guests, and only gains others.
    std::uint32_t first_unpublished = 0;
  };

  struct Try {
    Outcome outcome;
    bool has_crashed = false;
  };

  // What the host was to play in a segment ever since its block was published.
  struct Charge {
    std::uint32_t own_places = 0;
    // None if more came later.
    std::uint32_t guests = 0;
  };

  // The seating must exist. The host begins with all its own places, and no guests.
  GuestBook(PhoneAssignment assignment, std::uint32_t host, const Seating& seating);

  // The segments before this one are sealed, or not the host's. Call it before receivers are told.
  void begin_with(std::uint32_t segment);
  // From now on. A list that is full takes no more.
  void seat(std::uint32_t own_places, const GuestSeats& guests, Progress progress);

  // The segments that have a list.
  Range listed() const { return {first_, first_ + lists_.size()}; }
  bool has_guests(std::uint32_t segment) const;
  // Of a listed segment.
  Charge charge_in(std::uint32_t segment) const { return lists_[segment % lists_.size()].charge; }
  // Of a listed segment: those guests for whose position there was a try.
  std::vector<Guests> report(
      std::uint32_t segment,
      const std::function<std::optional<Try>(std::uint32_t position)>& try_at) const;

 private:
  struct List {
    GuestSeats seats;
    std::vector<SeatStretch> in_order;
    Charge charge;
  };

  void update_list(std::uint32_t segment, bool may_drop);

  const PhoneAssignment assignment_;
  Seating seating_;
  std::vector<List> lists_;  // As the seating's rows.
  std::uint32_t first_ = 0;
  std::uint32_t own_places_;
  GuestSeats guests_;
};

// Leaves out those that missed their margin or their deadline.
void drop_late_guests(std::vector<Guests>& guests);

}  // namespace layercast::inline host
