#pragma once

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {

// Counts only the time in which this node was listening. A node that was paused or starved has
// heard nobody, and must not take that for the silence of others.
class AwakeClock {
 public:
  explicit AwakeClock(Instant now) : last_(now), awake_(now) {}

  // Never goes back.
  Instant read(Instant now) const { return awake_ + std::min(now - last_, kBeat * 3 / 2); }

  // Call it at every beat.
  void mark(Instant now) {
    awake_ = read(now);
    last_ = now;
  }

 private:
  Instant last_;
  Instant awake_;
};

}  // namespace layercast::inline feed
