// The same plans and phones as a rehearsal, with no cluster or clock.
#pragma once

#include <cstdint>

#include "core/base/progress.h"
#include "core/base/ranges.h"
#include "core/planner/planner.h"
#include "results/storage/run_directory.h"

namespace layercast::inline simulation {

// Plays every phone through every segment of the directory's run, and stores plans, outcomes and
// the log there. The outcomes do not depend on `threads`.
void simulate(RunDirectory& run, const Planner& planner, std::uint32_t threads,
              const Progress& progress = no_progress);
// The same for some of the segments, so that several machines can share a large run.
void simulate(RunDirectory& run, const Planner& planner, Range segments, std::uint32_t threads,
              const Progress& progress = no_progress);

}  // namespace layercast::inline simulation
