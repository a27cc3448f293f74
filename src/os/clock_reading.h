#pragma once

#include <cstdint>

#include "os/clock.h"

namespace layercast::inline os {

// Between two questions about the time, no clock that kept running falls further behind another.
inline constexpr Duration kMostSlip = std::chrono::milliseconds(50);

// A keeper of the run time has said that it was no later than `at_most` at this instant of the boot
// clock.
struct ClockReading {
  Instant at;
  Duration at_most{};

  // Whether what was done by that instant met a deadline in run time. A machine that stands still
  // with its clock, before the deed or after it, can only make the deed look later.
  bool shows_timely(Instant done_by, Duration deadline) const {
    return done_by <= at && at_most - (at - done_by) <= deadline;
  }

  bool operator==(const ClockReading&) const = default;
};

// Instants compare only within one boot of one machine, which this names.
std::uint64_t boot_number();

}  // namespace layercast::inline os
