#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/control/sizing/cpu_split.h"
#include "cluster/control/supervisor/supervised_node.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

// A whole cluster as children of this process, with its data and logs in the run's directory. No
// process of it outlives this object, or this process.
class LocalNodes {
 public:
  LocalNodes(Loop& loop, const ClusterDirectory& cluster, const RunDirectory& run, CpuSplit split);
  ~LocalNodes();

  // Until this is called, a node that keeps failing throws MachineFailure from the loop.
  void tolerate_failures() { tolerant_ = true; }

  void strike(const Fault& fault);

 private:
  void add(Loop& loop, const NodeRequest& request, const Path& log, SupervisedNode::Cpus cpus);
  void collect_endings();

  const std::vector<int> cpus_ = own_cpus();
  bool tolerant_ = false;
  std::map<std::string, std::unique_ptr<SupervisedNode>> nodes_;
  Subscription endings_;
};

// The CPU time of this process, and of all its descendants that have ended.
Duration family_cpu_time();

}  // namespace layercast::inline control
