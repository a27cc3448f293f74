// Whether a run can go on air.
#pragma once

#include <span>
#include <string>

#include "cluster/control/status/status.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline control {

struct Readiness {
  std::size_t ready = 0;
  // Every host, one tower, and the two collectors that an acknowledgement takes.
  bool enough = false;
  // The first few nodes that are not ready, and why, in words. Empty when all are.
  std::string missing;
  // What a node says that waiting will not mend.
  std::string obstacle;
};

Readiness readiness(std::span<const NodeState> nodes, RunId run);

// Names the slowest host that has more receivers than it could restart in time, and what would do.
// Empty if there is none.
std::string crowded_host(std::span<const NodeState> nodes, const RunSettings& settings);

// Whether a tower has just met an obstacle in this run. What it keeps off air is lost to all.
bool is_tower_newly_hindered(const NodeState& before, const NodeState& after, RunId run);

}  // namespace layercast::inline control
