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
#include <vector>

#include "cluster/feed/clock/leap_record.h"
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
  // It is asked all through the run, so its last agreement is as recent as could be. A host's
  // parents come and go.
  bool is_constant = false;
};

class ClockEstimate {
 public:
  const std::optional<RunClock>& clock() const { return clock_; }

  // Returns false if the answer contradicts what was known. It then takes its place if it is the
  // operator's, or has more votes. One that lags by more than drift explains may come from a peer
  // that was frozen with its clock, so two peers must insist on it for some seconds.
  bool learn(const TimeAnswer& answer, Instant now, const TimeSource& source = {});
  // The operator's reading follows its answer. It also shows how the other peers' round trips are
  // split, so that their readings stay as tight when it is gone.
  void take_operators(const ClockReading& reading);

  // Before each answer: see wall_clock_lead().
  void note_wall_lead(Duration lead) { wall_lead_ = lead; }

  const LeapRecord& leaps() const { return leaps_; }

  // When a peer last began to disagree. The others' word is needed then.
  Instant disputed_at() const { return disputed_at_; }

  // What the peers last passed on from a keeper of the time. A peer is left out unless it outvotes
  // those that are ahead of it, since it may have stood still along with this node.
  std::vector<ClockReading> readings(Instant now) const;
  // Of those, the operator's own, while it gives them and its answers come promptly. It is no
  // looser than this node's bounds.
  std::optional<ClockReading> operators_reading(Instant now) const;
  // This node's own upper bound, as of the last question to which peers with a tower's votes
  // agreed promptly. It does not name this tower.
  std::optional<ClockReading> seconded_reading(Instant now) const;
  // The first of those two. Failing that, the newer of the second and the operator's bare word.
  std::optional<ClockReading> towers_reading(Instant now) const;

  // For towers, at every beat. Without the operator, drift would widen the bounds until no block
  // could begin. This slowly draws wide bounds together, so the towers' clocks keep the time.
  void hold_over(Instant now);

 private:
  struct Vote {
    RunClock clock;
    Instant asked;
    Duration quickest = Duration::max();  // Of its round trips.
    Duration way_back = Duration::max();  // Of that, the answer took no more.
    bool came_promptly = false;           // It agreed, and was no later than distance explains.
    Duration wall_lead{};                 // With the steps that are known to hide no freeze.
    bool is_constant = false;
    TimeRank rank = TimeRank::kHearsay;
    std::optional<Instant> overruled_since;
    std::optional<ClockReading> reading;
    std::optional<ClockReading> tighter_reading;  // And older.
  };
  struct Support {
    int votes = 0;
    int peers = 0;
  };

  Duration suspected_freeze(Vote& vote, Duration growth) const;
  void replace_clock(const RunClock& told, Instant now);
  Support support_for(const RunClock& clock, Instant now) const;
  bool outvotes_those_ahead(const Vote& vote, Instant now) const;
  bool prevails(const Vote& vote, bool is_late, Instant now) const;

  std::optional<RunClock> clock_;
  std::map<std::string, Vote> votes_;  // By peer.
  LeapRecord leaps_;
  Instant disputed_at_;
  Duration wall_lead_{};
  // The last question to which the operator or a tower agreed promptly. At first, before any run.
  Instant in_company_at_{-std::chrono::years(1)};
  Instant held_over_at_ = Instant::max();
};

}  // namespace layercast::inline feed
