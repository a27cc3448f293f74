// The share of a group's outcomes that reach its target, over all of a run's sizes. Predicted
// shares, risks, headrooms and seats all come from here where sizes vary.
//
// Seats are found as for one plan (reach.h). For each of them:
//
//   1. All classes are ranked by the packets that this phone has to spare in the layers it needs.
//   2. The evaluator judges the hardest and the easiest, by recursion or leaning paths.
//   3. The stretch of the ranking that may hide most failures is halved, until none hides many.
//      Within a stretch, the logarithm of the hazard is taken to run straight.
//
// So it is an estimate, whose error is in proportion to the failures, however rare those are.
#pragma once

#include <span>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// Over the group's judged phones, with shed targets and corruption. `met` are the run's classes,
// with their shares of the group's outcomes.
double share_on_target(const PlannedRun& run, std::span<const SizeClass> met, const Group& group,
                       const Precision& precision);

// Whether it is at least `share`.
bool reaches(double share, const Scenario& scenario, const PlannedRun& run,
             std::span<const SizeClass> met, const Group& group);

}  // namespace layercast::inline planner
