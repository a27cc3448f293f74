#pragma once

#include <thread>

#include "cluster/control/registry/follower.h"

namespace layercast::inline control {

// A cluster as the operator's commands open it. A thread of its own follows the nodes as they move.
class RunningCluster : public ClusterDirectory {
 public:
  // Throws BadInput unless `path` holds a valid cluster, with the operator's keys.
  explicit RunningCluster(const Path& path);
  RunningCluster(const RunningCluster&) = delete;
  RunningCluster& operator=(const RunningCluster&) = delete;
  ~RunningCluster();

 private:
  Loop loop_;
  Network network_{loop_, keys_of(kOperator)};
  RegistryFollower follower_{loop_, network_, layout(), nullptr, RegistryFollower::Ways::kOwn};
  std::thread thread_;
};

}  // namespace layercast::inline control
