// What is decided once for a run: whether its budget is enough, its spread and its modes.
#pragma once

#include "core/planner/run/run_budget.h"
#include "core/planner/run/warm_start.h"

namespace layercast::inline planner {

// `needed` is for the same scenario without its own packets. It is raised if the scenario's budget
// is no smaller but is not accepted all the same.
//
// The spread is the least that serves the first two priorities as well as the leanest design's
// does, and its bitrate nearly as well.
WarmStart first_search(const Scenario& scenario, RunBudget& needed, const FixedSpread& fixed,
                       const Progress& progress);

}  // namespace layercast::inline planner
