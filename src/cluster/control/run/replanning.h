#pragma once

#include <set>

#include "core/base/progress.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

// By the hosts' batches, and the towers' records of what they sent.
std::set<PlanDigest> plans_heard(const ReportStore& reports, RunId run, std::uint32_t segment);

// For a run whose plans the store held, and has dropped: makes those that the directory lacks
// again from the settings. It keeps each one that was on air, by its digest. Without the
// run's video, or in a damaged directory, it may make none.
void plan_again(RunDirectory& run, const Progress& progress);

}  // namespace layercast::inline control
