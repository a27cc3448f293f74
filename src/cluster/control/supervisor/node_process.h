#pragma once

#include <csignal>
#include <string>

#include "cluster/tower/tower.h"
#include "core/base/files.h"

namespace layercast::inline control {

inline constexpr int kCutSignal = SIGUSR1;
inline constexpr int kHealSignal = SIGUSR2;

struct NodeRequest {
  Path cluster;
  std::string name;
  Path data_directory;
  TowerOptions tower;
};

// Throws BadInput if the cluster has no node of that name.
const Node& node_named(const ClusterDirectory& cluster, const std::string& name);

// Makes this process the node, until SIGTERM or SIGINT. kCutSignal cuts its network, and
// kHealSignal heals it.
void run_node(const NodeRequest& request);

}  // namespace layercast::inline control
