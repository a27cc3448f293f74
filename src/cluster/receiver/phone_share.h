#pragma once

#include <cstdint>

#include "core/scenario/run_settings.h"

namespace layercast::inline receiver {

// Which of a run's phones a receiver holds: see PhoneAssignment.
struct PhoneShare {
  PhoneAssignment assignment;
  std::uint32_t host = 0;
  std::uint32_t receiver = 0;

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

}  // namespace layercast::inline receiver
