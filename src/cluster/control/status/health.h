// A cluster's health, whichever run it may be asked to serve.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/control/status/status.h"

namespace layercast::inline control {

// Why no run could start on these nodes: a sentence for each cause.
std::vector<std::string> obstacles_among(std::span<const NodeState> nodes,
                                         std::uint32_t hosts_needed);

struct Health {
  std::vector<NodeState> nodes;
  // As obstacles_among() without the faults that a run would lift, and a store that is too crowded.
  std::vector<std::string> obstacles;
};

// Asks all nodes at once, and gives them kLinkTimeout, or longer while first answers still come. It
// changes nothing.
Health check_health(const ClusterDirectory& cluster, std::uint32_t hosts_needed);

}  // namespace layercast::inline control
