#pragma once

#include <algorithm>
#include <cstdint>

#include "cluster/feed/timing.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline host {

// A segment that is being sealed, and its turn on this machine's clock.
struct Turn {
  std::uint32_t segment = 0;
  Instant begins;
  Instant ends;

  // Under a short deadline phones are played before their turn, for a frame's time in all. A long
  // pause counts anywhere in that time. A brief one counts only in its last second, or a few of
  // them would excuse all of a run of long segments.
  //
  // `was_paused(from, to, shortest)` tells whether a pause of at least that length touched that
  // time.
  template <typename WasPaused>
  bool is_paused(const Scenario& scenario, const WasPaused& was_paused) const {
    constexpr Duration kShortestTurn = std::chrono::seconds(1);
    const Duration frame = scenario.times().frame_length();
    return was_paused(std::min(begins, ends - std::min(frame, kShortestTurn)), ends, Duration()) ||
           was_paused(ends - frame, ends, kShortestCut);
  }

  // The block's opening. No earlier pause can have cost a phone anything.
  Instant opening(const Scenario& scenario) const {
    return ends - (turn_of(scenario, segment).to - scenario.times().opening(segment));
  }
};

}  // namespace layercast::inline host
