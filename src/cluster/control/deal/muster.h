// Before a run on a cluster is stored: which nodes are there, and how fast their machines are.
#pragma once

#include <vector>

#include "cluster/control/deal/machines.h"
#include "cluster/control/run/rehearsal.h"

namespace layercast::inline control {

// Waits until all but the spare hosts have passed a trial, and a little for the rest. Then one host
// of each machine times the `dearest` plans, and towers time their own work. Those on the caller's
// cores, or that cannot, go by `tower_here`. `draft` has an even deal. A run on air goes on
// undisturbed. Throws MachineFailure if too few nodes are there.
std::vector<MusteredNode> muster_nodes(const ClusterDirectory& cluster, const RunSettings& draft,
                                       const DearestPlans& dearest, const Costs& tower_here,
                                       const RehearsalOptions& options);

}  // namespace layercast::inline control
