#pragma once

#include <algorithm>

#include "os/clock.h"

namespace layercast::inline feed {

// Counts only the time in which this node was listening. A node that was paused or starved has
// heard nobody, and must not take that for the silence of others.
class AwakeClock {
 public:
  explicit AwakeClock(Instant now) : last_(now), awake_(now) {}

  // Never goes back.
  Instant read(Instant now) const { return awake_ + std::min(now - last_, longest_step_); }

  // The node runs at `now`, and means to again within `period`.
  void mark(Instant now, Duration period) {
    awake_ = read(now);
    last_ = now;
    longest_step_ = period * 3 / 2;
  }

 private:
  Instant last_;
  Instant awake_;
  Duration longest_step_{};
};

}  // namespace layercast::inline feed
