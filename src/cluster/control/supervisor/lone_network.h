#pragma once

#include "cluster/control/registry/follower.h"
#include "cluster/control/supervisor/node_request.h"
#include "cluster/layout/layout.h"

namespace layercast::inline control {

// The means to dial in a node's name, for a thread or a process that runs no node.
struct LoneNetwork {
  explicit LoneNetwork(const NodeRequest& request)
      : cluster(ClusterDirectory::open(request.cluster)),
        network(loop, cluster.keys_of(request.name)),
        follower(loop, network, cluster.layout(), nullptr) {}

  ClusterDirectory cluster;
  Loop loop;
  Network network;
  RegistryFollower follower;
};

}  // namespace layercast::inline control
