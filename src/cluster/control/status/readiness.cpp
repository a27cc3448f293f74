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

bool is_ready(const NodeState& state, const StartStage& stage) {
  if (stage.run != 0) return concerns(state, stage.run) && state.status.ready;
  const bool in_trial = stage.trial != 0 && state.node.role == RoleKind::kHost;
  return state.reachable &&
         (!in_trial || (state.speed.trial == stage.trial && state.speed.failure.empty()));
}

std::string obstacle_of(const NodeState& state, const StartStage& stage) {
  if (stage.run != 0) return concerns(state, stage.run) ? state.status.obstacle : "";
  return state.speed.trial == stage.trial ? state.speed.failure : "";
}

}  // namespace

Readiness readiness(std::span<const NodeState> nodes, const StartStage& stage) {
  Readiness result;
  std::map<RoleKind, std::uint32_t> unready;
  std::vector<std::string> missing;
  for (const NodeState& state : nodes) {
    const bool is_host = state.node.role == RoleKind::kHost;
    const bool left_out = is_host && stage.leaves_out(state.node.index);
    if (!left_out && is_ready(state, stage)) {
      ++result.ready;
      continue;
    }
    ++unready[state.node.role];
    if (is_host) result.hosts_away.push_back(state.node.index);
    if (missing.size() < kNodesNamed) {
      const char* why = state.reachable ? " is not ready" : " is out of reach";
      missing.push_back(state.node.name() + (left_out ? " is left out" : why));
    }
    if (left_out) continue;
    if (state.start != 0) ++result.expected;
    if (const std::string obstacle = obstacle_of(state, stage); !obstacle.empty()) {
      result.obstacle = state.node.name() + ": " + obstacle;
    }
    if (!state.conflict.empty()) result.obstacle = state.conflict;
  }
  if (const std::size_t unnamed = nodes.size() - result.ready - missing.size(); unnamed > 0) {
    missing.push_back(fmt::format("and {} more", unnamed));
  }
  result.missing = fmt::to_string(fmt::join(missing, ", "));
  result.enough = unready[RoleKind::kHost] <= stage.spare_hosts &&
                  unready[RoleKind::kTower] < kTowers &&
                  unready[RoleKind::kCollector] <= kCollectors - 2;
  return result;
}

bool is_tower_newly_hindered(const NodeState& before, const NodeState& after, RunId run) {
  return after.node.role == RoleKind::kTower && concerns(after, run) &&
         !after.status.obstacle.empty() && after.status.obstacle != before.status.obstacle;
}

}  // namespace layercast::inline control
