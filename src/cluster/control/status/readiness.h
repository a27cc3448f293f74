// Whether a run can go on air.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/control/status/status.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline control {

struct Readiness {
  std::size_t ready = 0;
  // All hosts but the spare ones, one tower, and the two collectors that an acknowledgement takes.
  bool enough = false;
  // The first few nodes that are not ready, and why, in words. Empty when all are.
  std::string missing;
  // What waiting will not mend, at a node that the run cannot do without.
  std::string obstacle;
  // The names alone of those in `missing`.
  std::string awaited;
  // The hosts that are not ready, in order, and how many of them may yet be.
  std::vector<std::uint32_t> unready_hosts;
  std::uint32_t awaited_hosts = 0;
};

// Nine tenths, unless the user chose. Throws BadInput for a choice that the cluster cannot meet.
std::uint32_t hosts_needed(const Layout& layout, std::optional<std::uint32_t> chosen);

// A task's name for a line of progress, with the nodes that it waits for.
std::string awaiting(std::string_view task, const Readiness& state);

// Why the node could serve no run. Empty if it could.
std::string trouble_of(const NodeState& state);

bool is_ready_for(const NodeState& state, RunId run);

Readiness readiness(std::span<const NodeState> nodes, RunId run, std::uint32_t spare_hosts = 0);

// A tower that had a run on air when it was last heard, or null.
const NodeState* tower_on_air(std::span<const NodeState> nodes);

using IsStruck = std::function<bool(const Node&)>;

// The nodes as they would be without a scenario's faults. One that is struck is taken to be sound.
// So is a deaf one, if the faults leave too few for it to hear.
std::vector<NodeState> once_lifted(std::vector<NodeState> nodes, const IsStruck& is_struck);

// The same if the run that they were to try took the air, which would lift those faults.
std::vector<NodeState> after_trial(std::vector<NodeState> nodes, RunId run,
                                   const IsStruck& is_struck);

// Names the slowest host that has more receivers than it could restart in time, and what would do.
// Empty if there is none.
std::string crowded_host(std::span<const NodeState> nodes, const RunSettings& settings);

// Whether a tower has just met an obstacle in this run. What it keeps off air is lost to all.
bool is_tower_newly_hindered(const NodeState& before, const NodeState& after, RunId run);

}  // namespace layercast::inline control
