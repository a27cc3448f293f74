#pragma once

#include <chrono>

namespace layercast {

using Duration = std::chrono::nanoseconds;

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

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace layercast
