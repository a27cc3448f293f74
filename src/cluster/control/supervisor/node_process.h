#pragma once

#include <csignal>
#include <string>

#include "cluster/control/supervisor/failed_starts.h"
#include "cluster/control/supervisor/holdup_watch.h"
#include "core/base/files.h"

namespace layercast::inline control {

inline constexpr int kCutSignal = SIGUSR1;
inline constexpr int kHealSignal = SIGUSR2;

// Throws BadInput if the cluster has no node of that name.
const Node& node_named(const ClusterDirectory& cluster, const std::string& name);

// Moves the node to where the request says, in this process's layout. A host of a pool takes the
// first free ports, and keeps them while the result lives.
Descriptor place_node(ClusterDirectory& cluster, const NodeRequest& request);

// Makes this process the node, until SIGTERM or SIGINT. kCutSignal cuts its network, and
// kHealSignal heals it. Its loop keeps the watch told.
void run_node(const NodeRequest& request, const FailedStarts& failed_starts, HoldupWatch& watch);

}  // namespace layercast::inline control
