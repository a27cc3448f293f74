// Measures how a group's failures hang together, in time and across its phones.
#pragma once

#include "core/planner/evaluation/reach.h"
#include "core/planner/probability/run_risk.h"

namespace layercast::inline planner {

// For a run in which every segment is this broadcast. `mean` and `worst` are the chances that a
// judged phone misses its target in one.
GroupFailure measure_group_failure(const Scenario& scenario, const Timeline& timeline,
                                   const Broadcast& broadcast, const Group& group, double mean,
                                   double worst);

// How many blocks that do not overlap the shortest of the group's judged traces holds. Nothing if
// the broadcast meets no trace of the group's.
std::optional<double> blocks_in_trace(const Broadcast& broadcast, const Group& group,
                                      double segment_ms);

}  // namespace layercast::inline planner
