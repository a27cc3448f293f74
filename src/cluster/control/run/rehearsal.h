// The operator's side of a run, from the first word to the cluster to the last report.
#pragma once

#include "cluster/control/run/cluster_session.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

// Both leave the outcomes, plans and log in the run's directory. They throw MachineFailure if the
// run never goes on air, or its disk fills. On air, SIGINT, SIGTERM or SIGHUP ends it early with
// what has been reported.
void rehearse_on_this_machine(RunDirectory& run, const Layout& layout,
                              const RehearsalOptions& options);
// The session has prepared the run.
void rehearse_on_cluster(RunDirectory& run, ClusterSession& session);

// Throws BadInput if a fault names a node that the layout lacks.
void check_fault_targets(const Scenario& scenario, const Layout& layout);

}  // namespace layercast::inline control
