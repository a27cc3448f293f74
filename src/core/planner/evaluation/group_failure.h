// Measures how a group's failures hang together, in time and across its phones.
#pragma once

#include "core/planner/evaluation/reach.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// For a run in which every segment is this broadcast. `mean` and `worst` are the chances that a
// judged phone misses its target in one.
GroupFailure measure_group_failure(const Scenario& scenario, const Timeline& timeline,
                                   const Broadcast& broadcast, const Group& group, double mean,
                                   double worst);

// The same over a run's segments in which the target is sent.
GroupFailure measure_group_failure(const Scenario& scenario, const PlannedRun& run,
                                   const Group& group, double mean, double worst);

}  // namespace layercast::inline planner
