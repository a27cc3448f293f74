// How many cores a host's receivers would win against the other programs on them. Idle time cannot
// tell: a program may fill a core and yet give way at once.
#pragma once

#include <optional>

#include "core/base/duration.h"

namespace layercast::inline host {

// The CPU time of this process's children, which are a host's receivers, if the kernel lists them.
std::optional<Duration> receivers_cpu_time();

// Keeps so many `cores` busy for 60 ms, at a receiver's priority. What the host's own receivers get
// meanwhile counts for neither side.
double cores_won_of(double cores);

}  // namespace layercast::inline host
