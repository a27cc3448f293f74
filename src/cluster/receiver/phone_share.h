#pragma once

#include <algorithm>
#include <cstdint>

#include "core/scenario/run_settings.h"

namespace layercast::inline receiver {

// Which of a run's phones a receiver holds: see PhoneAssignment.
struct PhoneShare {
  PhoneAssignment assignment;
  std::uint32_t host = 0;
  std::uint32_t receiver = 0;

  // Guest receivers are numbered after the host's own. What follows these two is not for them.
  bool plays_guests() const { return receiver >= assignment.receivers_per_host; }
  std::uint32_t number_among_guests() const { return receiver - assignment.receivers_per_host; }

  // Among the receivers of all hosts.
  std::uint32_t number_in_run() const { return host * assignment.receivers_per_host + receiver; }
  std::uint32_t phones() const {
    return (assignment.seats(host) + assignment.receivers_per_host - 1 - receiver) /
           assignment.receivers_per_host;
  }
  // `place` counts the receiver's own phones from 0.
  std::uint32_t seat_at(std::uint32_t place) const {
    return place * assignment.receivers_per_host + receiver;
  }
  std::uint32_t phone_at(std::uint32_t place) const {
    return assignment.phone_at(host, seat_at(place));
  }
};

// None of a host's own receivers starts without a phone.
inline std::uint32_t receivers_of(const PhoneAssignment& assignment, std::uint32_t host) {
  return std::min(assignment.receivers_per_host, assignment.seats(host));
}

}  // namespace layercast::inline receiver
