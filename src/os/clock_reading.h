#pragma once

#include <algorithm>
#include <cstdint>

#include "os/clock.h"

namespace layercast::inline os {

// Between two questions about the time, no clock that kept running falls further behind another.
inline constexpr Duration kMostSlip = std::chrono::milliseconds(50);

// A bit for each tower, from the lowest.
using TowerSet = std::uint32_t;
inline constexpr TowerSet kBothTowers = 0b11;

// A keeper of the run time has said that it was no later than `at_most` at this instant of the boot
// clock.
struct ClockReading {
  Instant at;
  Duration at_most{};
  // For so long before that instant, only members of the store had seconded this tower. They may
  // all have stood still while the other tower went on.
  Duration alone_for{};
  TowerSet tower = 0;

  // The towers by whose run time a deed that was done by that instant met its deadline. A machine
  // that stands still with its clock, before the deed or after it, can only make it look later.
  TowerSet shows_timely_for(Instant done_by, Duration deadline) const {
    if (done_by > at || at_most - (at - done_by) > deadline) return 0;
    return speaks_for(done_by);
  }
  TowerSet speaks_for(Instant done_by) const {
    return at - done_by >= alone_for ? kBothTowers : tower;
  }
  // It says the same of all that was done by then, and nothing of later deeds.
  ClockReading no_later_than(Instant latest) const {
    const Duration back = std::max(at - latest, Duration::zero());
    const bool is_alone = alone_for > back;
    return {at - back, at_most - back, is_alone ? alone_for - back : Duration::zero(),
            is_alone ? tower : 0};
  }

  bool operator==(const ClockReading&) const = default;
};

// Instants compare only within one boot of one machine, which this names.
std::uint64_t boot_number();

}  // namespace layercast::inline os
