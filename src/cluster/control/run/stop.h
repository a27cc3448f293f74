#pragma once

#include <optional>

#include "cluster/layout/layout.h"
#include "core/coding/plan.h"
#include "os/clock.h"

namespace layercast::inline control {

// Takes the cluster's run off the air for good, and lifts its faults. It stores a blank run in its
// place, so a node that is away hears of it as of any later run. Returns the run that a tower had
// on air, or might yet have aired. Throws MachineFailure unless the store, and the
// towers and supervisors within reach, follow in time. It can be repeated.
std::optional<RunId> stop_run(const ClusterDirectory& cluster, Duration patience);

}  // namespace layercast::inline control
