// Measures how a group's failures hang together, in time and across its phones.
#pragma once

#include "core/planner/probability/run_risk.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// The failures hang together as they do in a segment that is typical of them. `mean` and `worst`
// are the chances that a judged phone misses its target in a segment in which that is sent.
GroupFailure measure_group_failure(const Scenario& scenario, const PlannedRun& run,
                                   const Group& group, double mean, double worst);

// Whether the run's XOR rows leave its risk about as dense rows would. On a trace they may not,
// where many phones lose the same packets and one bad draw of rows fails them together.
bool draws_keep_risk(const PlannedRun& run);

}  // namespace layercast::inline planner
