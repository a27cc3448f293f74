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

  // Returns false if the answer contradicts what was known. It then takes its place, unless it lags
  // by more than drift explains: that peer was frozen with its clock.
  bool learn(const TimeAnswer& answer, Instant now);

  // For towers, at every beat. Without the operator, drift would widen the bounds until no block
  // could begin. This slowly draws wide bounds together, so the towers' clocks keep the time.
  void hold_over(Instant now);

 private:
  void set(Duration at_least, Duration at_most, Instant now);

  std::optional<RunClock> clock_;
  Instant held_over_at_ = Instant::max();
};

}  // namespace layercast::inline feed
