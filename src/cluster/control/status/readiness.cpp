#include "cluster/control/status/readiness.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/host/receivers/start_cost.h"
#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

constexpr std::size_t kNodesNamed = 5;

bool concerns(const NodeState& state, RunId run) {
  return state.reachable && (!follows_runs(state.node.role) || state.status.run == run);
}

std::string obstacle_of(const NodeState& state, RunId run) {
  if (state.is_misled) return kMisled;
  return concerns(state, run) ? state.status.obstacle : "";
}

std::string why_missing(const NodeState& state, const std::string& obstacle) {
  if (!state.reachable) return state.node.name() + " is out of reach";
  const std::string& why = obstacle.empty() ? state.status.trouble : obstacle;
  return state.node.name() + " is not ready" + (why.empty() ? "" : " (" + why + ")");
}

// Of one role's nodes.
struct Unready {
  std::uint32_t count = 0;
  std::uint32_t lost = 0;  // Those that it is no use to wait for.
  const NodeState* hindered = nullptr;
};

std::string with_its_like(const NodeState& hindered, std::span<const NodeState> nodes, RunId run) {
  const std::string obstacle = obstacle_of(hindered, run);
  const std::size_t others = std::ranges::count_if(nodes, [&](const NodeState& state) {
    return &state != &hindered && obstacle_of(state, run) == obstacle;
  });
  return hindered.node.name() + ": " + obstacle +
         (others == 0 ? "" : ". The same holds for " + counted(others, "other node"));
}

}  // namespace

std::uint32_t hosts_needed(const Layout& layout, std::optional<std::uint32_t> chosen) {
  const std::uint32_t hosts = layout.with_role(RoleKind::kHost).size();
  if (chosen == 0 || chosen > hosts) {
    throw BadInput(fmt::format("--min-hosts must be from 1 to this cluster's {}", hosts));
  }
  return chosen.value_or(hosts - hosts / 10);
}

std::string awaiting(std::string_view task, const Readiness& state) {
  return state.awaited.empty() ? std::string(task)
                               : fmt::format("{} (waiting for {})", task, state.awaited);
}

std::string trouble_of(const NodeState& state) {
  if (!state.conflict.empty()) return "it runs another version";
  if (!state.reachable)
    return state.is_struck ? "a scenario's fault holds it" : "it is out of reach";
  return state.is_misled ? kMisled : state.status.trouble;
}

bool is_ready_for(const NodeState& state, RunId run) {
  return concerns(state, run) && state.status.ready && trouble_of(state).empty();
}

Readiness readiness(std::span<const NodeState> nodes, RunId run, std::uint32_t spare_hosts) {
  const auto spares_of = [&](RoleKind role) { return role == RoleKind::kHost ? spare_hosts : 1; };
  Readiness result{.enough = true};
  std::map<RoleKind, Unready> by_role;
  std::vector<std::string> missing;
  std::vector<std::string> names;
  for (const NodeState& state : nodes) {
    if (is_ready_for(state, run)) {
      ++result.ready;
      continue;
    }
    const std::string obstacle = obstacle_of(state, run);
    if (missing.size() < kNodesNamed) {
      missing.push_back(why_missing(state, obstacle));
      names.push_back(state.node.name());
    }
    if (state.node.role == RoleKind::kHost) {
      result.unready_hosts.push_back(state.node.index);
      result.awaited_hosts += obstacle.empty() ? 1 : 0;
    }
    Unready& unready = by_role[state.node.role];
    ++unready.count;
    // A member may be waiting for one that has an obstacle.
    const bool is_idle_member = state.node.role == RoleKind::kStore && state.reachable;
    if (!obstacle.empty() || is_idle_member) ++unready.lost;
    if (!obstacle.empty()) unready.hindered = &state;
    if (!state.conflict.empty()) result.obstacle = state.conflict;
  }
  if (const std::size_t unnamed = nodes.size() - result.ready - missing.size(); unnamed > 0) {
    missing.push_back(fmt::format("and {} more", unnamed));
    names.push_back(missing.back());
  }
  result.missing = fmt::to_string(fmt::join(missing, ", "));
  result.awaited = fmt::to_string(fmt::join(names, ", "));
  for (const auto& [role, unready] : by_role) {
    // The store shows that it is ready by taking the run. But a hindered member may still vote.
    const bool is_counted = role != RoleKind::kStore || unready.hindered != nullptr;
    if (is_counted && unready.count > spares_of(role)) result.enough = false;
    if (result.obstacle.empty() && unready.hindered != nullptr && unready.lost > spares_of(role)) {
      result.obstacle = with_its_like(*unready.hindered, nodes, run);
    }
  }
  return result;
}

const NodeState* tower_on_air(std::span<const NodeState> nodes) {
  const NodeState* found = nullptr;
  for (const NodeState& state : nodes) {
    if (!state.status.on_air) continue;
    if (found == nullptr || state.status.serial > found->status.serial) found = &state;
  }
  return found;
}

std::vector<NodeState> once_lifted(std::vector<NodeState> nodes, const IsStruck& is_struck) {
  const auto is_silenced = [&](RoleKind role, std::uint32_t needed) {
    std::uint32_t struck = 0;
    std::uint32_t answering = 0;
    for (const NodeState& state : nodes) {
      if (state.node.role != role) continue;
      if (is_struck(state.node)) {
        ++struck;
      } else if (state.reachable && (role == RoleKind::kTower || state.status.ready)) {
        ++answering;
      }
    }
    return struck > 0 && answering < needed;
  };
  const bool lacks_towers = is_silenced(RoleKind::kTower, kTowers - 1);
  const bool lacks_members = is_silenced(RoleKind::kStore, kStores - 1);
  for (NodeState& state : nodes) {
    if (is_struck(state.node)) {
      state.reachable = true;
      state.is_misled = false;
      state.status = RoleStatus();
      state.status.ready = true;
    } else if (state.status.is_deaf &&
               (state.node.role == RoleKind::kHost ? lacks_towers : lacks_members)) {
      state.status.trouble.clear();
      state.status.ready = true;
    }
  }
  return nodes;
}

std::vector<NodeState> after_trial(std::vector<NodeState> nodes, RunId run,
                                   const IsStruck& is_struck) {
  nodes = once_lifted(std::move(nodes), is_struck);
  for (NodeState& state : nodes) {
    RoleStatus& status = state.status;
    if (is_struck(state.node)) {
      status.run = run;
    } else if (follows_runs(state.node.role)) {
      status.run = state.trial.run;
      status.ready = state.trial.obstacle.empty();
      status.obstacle = state.trial.obstacle;
      status.most_receivers = state.trial.most_receivers;
    } else if (state.node.role == RoleKind::kStore && !status.is_deaf) {
      status.obstacle = status.trouble;  // Nobody waits for a member.
    }
  }
  return nodes;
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
