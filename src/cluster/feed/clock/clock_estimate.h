// Narrows a RunClock with round trips, after Cristian (1989) and Marzullo (1984). An answer was
// true at some instant between the question and its arrival, which holds whichever way the delay
// lies and whoever was paused. True bounds from any number of peers can be intersected, so nodes
// need no ranking among themselves.
#pragma once

#include <optional>

#include "cluster/feed/clock/run_clock.h"
#include "cluster/feed/protocol/message.h"

namespace layercast::inline feed {

class ClockEstimate {
 public:
  const std::optional<RunClock>& clock() const { return clock_; }

  // Returns false if the answer contradicts what was known: some clock drifts more than assumed.
  // The bounds then cover both, until the next answer narrows them.
  bool learn(const TimeAnswer& answer, Instant now);

  // For towers. With the operator out of reach for minutes, drift would widen the bounds until no
  // slot could be aired. This stops their growth, so the towers' clocks keep the time from then on.
  void hold_over(Instant now);

 private:
  void set(Duration at_least, Duration at_most, Instant now);

  std::optional<RunClock> clock_;
  // Since the last contradiction.
  Duration least_doubt_ = Duration::max();
};

}  // namespace layercast::inline feed
