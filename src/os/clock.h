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

// The CPU time that all threads of this process have used.
Duration process_cpu_time();

}  // namespace layercast::inline os
