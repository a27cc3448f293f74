// Before a run on a cluster is stored: which hosts are there, and how fast their machines are.
#pragma once

#include <vector>

#include "cluster/control/deal/dealer.h"
#include "cluster/control/run/rehearsal.h"

namespace layercast::inline control {

// Waits until all but the spare hosts have passed a trial, and a little for the rest. Then one host
// of each machine times the `dearest` plan. `draft` has an even deal. A run on air goes on
// undisturbed. Throws MachineFailure if too few nodes are there.
std::vector<HostMachine> muster_hosts(const ClusterDirectory& cluster, const RunSettings& draft,
                                      const Plan& dearest, const RehearsalOptions& options);

}  // namespace layercast::inline control
