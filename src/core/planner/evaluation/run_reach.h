// What a run delivers to a range of phones on the whole, from one batch of paths for each pick.
#pragma once

#include <span>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

struct RunReach {
  // The share of the outcomes that reach the target.
  double on_target = 0;
  // The bytes that a phone plays of a segment. Of renditions, it plays the best that it gets.
  double bytes = 0;
};

// Over the phones of the group up to the placement `coverage`. Two runs with as many picks meet
// the same paths, so their difference is known more closely than either.
RunReach sample_reach(const PlannedRun& run, std::span<const PlacedPick> picks, const Group& group,
                      double coverage, std::uint32_t target);
// Over its judged phones, for its own target.
inline RunReach sample_reach(const PlannedRun& run, std::span<const PlacedPick> picks,
                             const Group& group) {
  return sample_reach(run, picks, group, group.coverage, group.target_layer);
}

// The mean bitrate of all the scenario's phones.
double sample_kbps(const Scenario& scenario, const PlannedRun& run, std::size_t picks);

// `wanted` for a few groups and a few thousand slots, and fewer beyond.
std::size_t picks_for_each_group(const Scenario& scenario, const PlannedRun& run,
                                 std::size_t wanted);

}  // namespace layercast::inline planner
