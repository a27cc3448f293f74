// The chance that a group misses its promise over a whole run by bad luck alone.
#pragma once

#include <optional>
#include <vector>

#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// What a plan aims to bring the risk down to, over all groups together.
inline constexpr double kAcceptedRisk = 1e-4;

// The correlation between a phone's failures in two segments that are k apart is
// next * memory^(k - 1), as for any function of a two-state chain. A long bad state in which only
// some segments fail has a low `next` and a high `memory`.
struct Repeat {
  double next = 0;
  double memory = 0;
};

// Failures that strike many phones in one segment, by a shared fade or by singular coefficients.
struct Clump {
  double fraction = 0;  // Of all the group's failures.
  double share = 0;     // Of its phones.
  Repeat repeat;
};

// How a group's judged phones miss their target.
struct GroupFailure {
  // The same pattern, `factor` times as often.
  GroupFailure scaled(double factor) const;

  // In one segment in which its target is sent.
  double mean = 0;
  double worst = 0;
  // The variance of that chance over the seats, as a share of mean * (worst - mean). It is a half
  // if the chance grows exponentially, and 1 if a seat fails always or never.
  double unevenness = 0.5;
  // Of those that are in no large clump.
  Repeat repeat;
  // With a trace, whose bad stretches may last any time: how many segments of the run each of a
  // sample of phones misses. It counts only for how the failures are shared among the phones.
  std::vector<float> misses;
  // Whether the group has more spots than that sample.
  bool has_unseen_spots = false;
  std::vector<Clump> clumps;
  // How many blocks that do not overlap the shortest of its traces holds, if it has one.
  std::optional<double> blocks_in_trace;
  // The share of the segments in which its target is not sent.
  double shed = 0;
};

double run_risk(const Scenario& scenario, const Group& group, const GroupFailure& failure);

// The chance that a venue which just misses the promise would leave a trace of so many segments
// with no more than this share of failures. No risk below it can be claimed from that trace.
double risk_of_short_trace(double promise, double failure, double segments_seen);

}  // namespace layercast::inline planner
