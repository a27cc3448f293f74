#include "cluster/control/status/readiness.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

namespace layercast::inline control {
namespace {

constexpr std::size_t kNodesNamed = 5;

bool concerns(const NodeState& state, RunId run) {
  const bool serves_any_run =
      state.node.role == RoleKind::kStore || state.node.role == RoleKind::kCollector;
  return state.reachable && (serves_any_run || state.status.run == run);
}

}  // namespace

Readiness readiness(std::span<const NodeState> nodes, RunId run) {
  Readiness result;
  std::map<RoleKind, std::uint32_t> unready;
  std::vector<std::string> missing;
  for (const NodeState& state : nodes) {
    if (concerns(state, run) && state.status.ready) {
      ++result.ready;
      continue;
    }
    ++unready[state.node.role];
    if (missing.size() < kNodesNamed) {
      missing.push_back(state.node.name() +
                        (state.reachable ? " is not ready" : " is out of reach"));
    }
    if (concerns(state, run) && !state.status.obstacle.empty()) {
      result.obstacle = state.node.name() + ": " + state.status.obstacle;
    }
    if (!state.conflict.empty()) result.obstacle = state.conflict;
  }
  if (const std::size_t unnamed = nodes.size() - result.ready - missing.size(); unnamed > 0) {
    missing.push_back(fmt::format("and {} more", unnamed));
  }
  result.missing = fmt::to_string(fmt::join(missing, ", "));
  result.enough = unready[RoleKind::kHost] == 0 && unready[RoleKind::kTower] < kTowers &&
                  unready[RoleKind::kCollector] <= kCollectors - 2;
  return result;
}

bool is_tower_newly_hindered(const NodeState& before, const NodeState& after, RunId run) {
  return after.node.role == RoleKind::kTower && concerns(after, run) &&
         !after.status.obstacle.empty() && after.status.obstacle != before.status.obstacle;
}

}  // namespace layercast::inline control
