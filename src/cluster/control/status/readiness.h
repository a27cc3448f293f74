// Whether a run can go on air.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "cluster/control/status/status.h"

namespace layercast::inline control {

// What the nodes must be: set up for a run if there is one, or else in reach, and the hosts through
// the trial if there is one.
struct StartStage {
  RunId run = 0;
  std::uint64_t trial = 0;
  // So many may be away, with those that are left out. These are in order, and never count as
  // ready.
  std::uint32_t spare_hosts = 0;
  std::vector<std::uint32_t> left_out;

  bool leaves_out(std::uint32_t host) const { return std::ranges::binary_search(left_out, host); }
};

struct Readiness {
  std::size_t ready = 0;
  // Of the others, those that have answered at some time and are not left out.
  std::size_t expected = 0;
  std::vector<std::uint32_t> hosts_away;
  // All but the spare hosts, one tower, and the two collectors that an acknowledgement takes.
  bool enough = false;
  // The first few nodes that are not ready, and why, in words. Empty when all are.
  std::string missing;
  // What a node says that waiting will not mend.
  std::string obstacle;
};

Readiness readiness(std::span<const NodeState> nodes, const StartStage& stage);

// Whether a tower has just met an obstacle in this run. What it keeps off air is lost to all.
bool is_tower_newly_hindered(const NodeState& before, const NodeState& after, RunId run);

}  // namespace layercast::inline control
