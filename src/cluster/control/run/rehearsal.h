// The operator's side of a run, from the first word to the cluster to the last report.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/control/sizing/cpu_split.h"
#include "cluster/layout/layout.h"
#include "core/base/error.h"
#include "core/base/progress.h"
#include "os/clock.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

struct RehearsalOptions {
  // How long to wait for the nodes before air time, and for the reports after it.
  Duration patience{};
  Progress progress = no_progress;
  // Told what the user should know as it happens.
  std::function<void(const std::string& news)> announce;
  // Goes on air although a host of a cluster has more receivers than it could restart in time.
  bool force = false;
  // For a run on this machine.
  CpuSplit cpu_split;
  // For a run on a cluster: how many of its hosts may be left out.
  std::uint32_t spare_hosts = 0;
  // Whether it may end another run. If not, it throws AirTaken.
  bool replace = false;
  // This operator's earlier attempts, which it gave up before air time.
  std::set<RunId> given_up;
};

// Hosts with phones did not get ready, but the run could do without them. It never went on air.
struct HostsLost : MachineFailure {
  HostsLost(const std::string& why, std::vector<std::uint32_t> lost)
      : MachineFailure(why), hosts(std::move(lost)) {}

  std::vector<std::uint32_t> hosts;
};

// A host has more receivers than it could restart in time. The run never went on air.
struct HostCrowded : MachineFailure {
  using MachineFailure::MachineFailure;
};

// Both leave the outcomes, plans and log in the run's directory. They throw MachineFailure if the
// run never goes on air, or its disk fills. On air, SIGINT, SIGTERM or SIGHUP ends it early with
// what has been reported, and so does a later run of the cluster. They return the time at which
// the patience after the last deadline ends. A run that a cluster has on air is replaced only once
// its nodes have shown that this one can start.
Instant rehearse_on_this_machine(RunDirectory& run, const Layout& layout,
                                 const RehearsalOptions& options);
Instant rehearse_on_cluster(RunDirectory& run, const ClusterDirectory& cluster,
                            const RehearsalOptions& options);

// Throws BadInput if a fault names a node that the layout lacks.
void check_fault_targets(const Scenario& scenario, const Layout& layout);

}  // namespace layercast::inline control
