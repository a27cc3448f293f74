// What a node knows of run time, which is 0 when segment 0 begins. It rests on the boot clock
// and on round trips alone, never on a wall clock.
#pragma once

#include "os/clock.h"

namespace layercast::inline feed {

// Two machines' boot clocks are assumed to drift apart by at most one part in this many, which is
// 200 ppm: two crystals at opposite ends of a 100 ppm tolerance.
inline constexpr int kDriftDivisor = 5000;

// Run time 0 lies between these two instants of this machine's boot clock.
struct RunClock {
  Instant earliest_start;
  Instant latest_start;
  // From this instant on, drift widens the bounds.
  Instant known_at = Instant::max();

  Duration at_least(Instant now) const { return now - latest_start - drift(now); }
  // Slots are sent and blocks are timed by this one.
  Duration at_most(Instant now) const { return now - earliest_start + drift(now); }
  Duration doubt(Instant now) const { return at_most(now) - at_least(now); }

  Duration drift(Instant now) const {
    return now > known_at ? (now - known_at) / kDriftDivisor : Duration::zero();
  }
};

}  // namespace layercast::inline feed
