#include "cluster/control/status/readiness.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/host/receivers/start_cost.h"

namespace layercast::inline control {
namespace {

constexpr std::size_t kNodesNamed = 5;

bool concerns(const NodeState& state, RunId run) {
  const bool serves_any_run =
      state.node.role == RoleKind::kStore || state.node.role == RoleKind::kCollector;
  return state.reachable && (serves_any_run || state.status.run == run);
}

std::string why_missing(const NodeState& state, RunId run) {
  if (!state.reachable) return state.node.name() + " is out of reach";
  const std::string& obstacle = state.status.obstacle;
  return state.node.name() + " is not ready" +
         (concerns(state, run) && !obstacle.empty() ? " (" + obstacle + ")" : "");
}

// Two members do without the third. One that is out of reach may not have been dialled yet.
bool is_spare_member(const NodeState& state, std::span<const NodeState> nodes) {
  const auto is_unready_member = [](const NodeState& other) {
    return other.node.role == RoleKind::kStore && other.reachable && !other.status.ready;
  };
  return is_unready_member(state) && std::ranges::count_if(nodes, is_unready_member) == 1;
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
    if (missing.size() < kNodesNamed) missing.push_back(why_missing(state, run));
    if (concerns(state, run) && !state.status.obstacle.empty() && !is_spare_member(state, nodes)) {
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

std::string crowded_host(std::span<const NodeState> nodes, const RunSettings& settings) {
  const NodeState* slowest = nullptr;
  for (const NodeState& state : nodes) {
    const std::uint32_t most = state.status.most_receivers;
    if (most == 0 || !concerns(state, settings.id) || state.node.index >= settings.hosts) continue;
    const std::uint32_t receivers =
        std::min(settings.receivers_per_host, settings.assignment().seats(state.node.index));
    if (most < receivers && (slowest == nullptr || most < slowest->status.most_receivers))
      slowest = &state;
  }
  if (slowest == nullptr) return {};
  const std::uint32_t most = slowest->status.most_receivers;
  return fmt::format("{} can restart only {} receivers within {} segments. Use {}, or --force",
                     slowest->node.name(), most, kSegmentsToResume, remedy_for_restarts(most));
}

bool is_tower_newly_hindered(const NodeState& before, const NodeState& after, RunId run) {
  return after.node.role == RoleKind::kTower && concerns(after, run) &&
         !after.status.obstacle.empty() && after.status.obstacle != before.status.obstacle;
}

}  // namespace layercast::inline control
