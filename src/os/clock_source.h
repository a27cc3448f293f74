#pragma once

#include "os/clock.h"

namespace layercast::inline os {

// Passes a clock in: BootClock reads `source` on every thread of this process, or the kernel again
// if it is null. Timers, sleeps and other processes keep the kernel's time.
void set_clock_source(Instant (*source)());

}  // namespace layercast::inline os
