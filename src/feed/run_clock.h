// What a node knows of run time, which is 0 when segment 0 begins. It rests on the boot clock
// and on round trips alone, never on a wall clock.
#pragma once

#include "base/clock.h"

namespace layercast {

// Run time 0 lies between these two instants of this machine's boot clock.
struct RunClock {
  Instant earliest_start;
  Instant latest_start;

  Duration at_least(Instant now) const { return now - latest_start; }
  // Deadlines are judged by this one.
  Duration at_most(Instant now) const { return now - earliest_start; }
};

}  // namespace layercast
