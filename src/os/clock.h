#pragma once

#include <chrono>

#include "core/base/duration.h"

namespace layercast::inline os {

// CLOCK_BOOTTIME: nobody can step it, it runs through a suspend, and every process of one
// machine reads the same value.
struct BootClock {
  using duration = Duration;
  using rep = Duration::rep;
  using period = Duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;  // NOLINT(readability-identifier-naming): std's name.
  static time_point now();
};

using Instant = BootClock::time_point;

// How far the wall clock is ahead of the boot clock, to within a millisecond. It changes only when
// somebody sets the wall clock, as hypervisors and NTP do after a machine has stood still.
Duration wall_clock_lead();

// The CPU time that all threads of this process have used.
Duration process_cpu_time();

}  // namespace layercast::inline os
