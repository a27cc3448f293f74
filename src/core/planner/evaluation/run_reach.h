// What a run delivers to a range of phones on the whole, from one batch of paths for each pick.
#pragma once

#include <span>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// The bytes of a segment that a phone of the group plays, up to the placement `coverage`. Of
// renditions, it plays the best that it gets. Two runs with as many picks meet the same paths, so
// their difference is known more closely than either.
double sample_bytes(const PlannedRun& run, std::span<const PlacedPick> picks, const Group& group,
                    double coverage);

// The mean bitrate of all the scenario's phones.
double sample_kbps(const Scenario& scenario, const PlannedRun& run, std::size_t picks);

// `wanted` for a few groups and a few thousand slots, and fewer beyond.
std::size_t picks_for_each_group(const Scenario& scenario, const PlannedRun& run,
                                 std::size_t wanted);

}  // namespace layercast::inline planner
