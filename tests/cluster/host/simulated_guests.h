#pragma once

#include <initializer_list>
#include <vector>

#include "cluster/standins/seats.h"
#include "results/format/guests.h"
#include "support/small_run.h"

namespace layercast {

inline GuestSeats seats_in(std::initializer_list<SeatStretch> stretches) {
  GuestSeats seats;
  for (const SeatStretch& stretch : stretches) seats.add(stretch);
  return seats;
}

// As a batch has them, given an outcome for each phone of the run.
inline std::vector<Guests> as_reported(const PhoneAssignment& assignment, const GuestSeats& seats,
                                       const std::vector<Outcome>& by_phone) {
  std::vector<Guests> all;
  for (const auto& [home, places] : seats.stretches()) {
    if (all.empty() || all.back().home != home) all.push_back({.home = home});
    all.back().places.add(places);
    const HandoverOrder order(assignment.seats(home));
    for (std::uint64_t place = places.begin; place < places.end; ++place) {
      all.back().outcomes.push_back(by_phone[assignment.phone_at(home, order.seat_at(place))]);
    }
  }
  return all;
}

inline std::vector<Guests> simulated_guests(const SmallRun& run, std::uint32_t segment,
                                            const GuestSeats& seats) {
  return as_reported(run.settings.assignment(), seats, run.simulate(segment));
}

// By seat.
inline std::vector<Outcome> simulated_seats(const SmallRun& run, std::uint32_t segment,
                                            std::uint32_t host = 0) {
  const PhoneAssignment assignment = run.settings.assignment();
  const std::vector<Outcome> all = run.simulate(segment);
  std::vector<Outcome> own(assignment.seats(host));
  for (std::uint32_t seat = 0; seat < own.size(); ++seat) {
    own[seat] = all[assignment.phone_at(host, seat)];
  }
  return own;
}

}  // namespace layercast
