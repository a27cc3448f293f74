// A host whose link has slowed both ways still has tight bounds on the run time, but can no longer
// prove them. So it times its blocks earlier, until the readings that it does get confirm its
// decodes. It touches no clock.
#pragma once

#include <optional>
#include <span>

#include "cluster/feed/clock/run_clock.h"
#include "os/clock_reading.h"

namespace layercast::inline host {

class ProvableClock {
 public:
  // The clock, with an upper bound that is no lower. It is unchanged until readings have `failed`
  // to confirm a decode, and again once they are tight.
  RunClock widen(RunClock clock, std::span<const ClockReading> readings, bool failed, Instant now);

 private:
  std::optional<Instant> origin_;
  Instant moved_at_;
};

}  // namespace layercast::inline host
