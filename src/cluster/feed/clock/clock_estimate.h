// Narrows a RunClock with round trips, after Cristian (1989) and Marzullo (1984). An answer was
// true at some instant between the question and its arrival, which holds whichever way the delay
// lies and whoever was paused. So true bounds from any number of peers can be intersected.
//
// Bounds that do not meet show a faulty clock: one that ran fast, or was frozen. It may be this
// node's own, so the peers' latest answers vote on it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/feed/clock/run_clock.h"
#include "cluster/feed/protocol/message.h"

namespace layercast::inline feed {

// A peer's votes.
enum class TimeRank {
  kHearsay = 0,  // A child, or this node's own disk. It may start a clock, or narrow one.
  kRelay = 1,    // A host's parent, or a store member.
  kTower = 2,
  kOperator = 3,
};

struct TimeSource {
  std::string name;
  TimeRank rank = TimeRank::kOperator;
};

class ClockEstimate {
 public:
  const std::optional<RunClock>& clock() const { return clock_; }

  // Returns false if the answer contradicts what was known. It then takes its place if it is the
  // operator's, or has more votes. One that lags by more than drift explains may come from a peer
  // that was frozen with its clock, so two peers must insist on it for some seconds.
  bool learn(const TimeAnswer& answer, Instant now, const TimeSource& source = {});

  // When a peer last began to disagree. The others' word is needed then.
  Instant disputed_at() const { return disputed_at_; }

  // For towers, at every beat. Without the operator, drift would widen the bounds until no block
  // could begin. This slowly draws wide bounds together, so the towers' clocks keep the time.
  void hold_over(Instant now);

 private:
  struct Vote {
    RunClock clock;
    TimeRank rank = TimeRank::kHearsay;
    std::optional<Instant> overruled_since;
  };
  struct Support {
    int votes = 0;
    int peers = 0;
  };

  Support support_for(const RunClock& clock, Instant now) const;
  bool prevails(const Vote& vote, Instant now) const;

  std::optional<RunClock> clock_;
  std::map<std::string, Vote> votes_;  // By peer.
  Instant disputed_at_;
  Instant held_over_at_ = Instant::max();
};

}  // namespace layercast::inline feed
