#include "cluster/control/run/air_holder.h"

#include <fmt/chrono.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "core/scenario/wording.h"

namespace layercast::inline control {

std::optional<AirHolder> air_holder(std::span<const NodeState> nodes, const IsStruck& was_struck,
                                    const std::set<RunId>& given_up) {
  std::vector<const RoleStatus*> towers;
  std::uint64_t latest = 0;
  bool has_a_tower = false;  // That could send.
  for (const NodeState& state : nodes) {
    if (state.node.role != RoleKind::kTower) continue;
    has_a_tower = has_a_tower || state.reachable || was_struck(state.node);
    if (!state.reachable) continue;
    towers.push_back(&state.status);
    latest = std::max(latest, state.status.serial);
  }
  for (const RoleStatus* tower : towers) {
    // A run in doubt has no serial, and may be the later one.
    if (tower->serial != 0 && tower->serial < latest) continue;
    if (tower->run_on_air) return AirHolder{tower->run, *tower->run_on_air};
    if (tower->run_to_come && !given_up.contains(tower->run))
      return AirHolder{tower->run, *tower->run_to_come, /*has_begun=*/false};
  }
  if (!has_a_tower) return std::nullopt;
  std::set<RunId> heard;
  for (const NodeState& state : nodes) {
    const RoleStatus& witness = state.status;
    if (!state.reachable || state.node.role == RoleKind::kTower || !witness.run_on_air) continue;
    if (heard.insert(witness.run).second && !towers_know_better(nodes, witness.run))
      return AirHolder{witness.run, *witness.run_on_air};
  }
  return std::nullopt;
}

bool towers_know_better(std::span<const NodeState> nodes, RunId run) {
  return std::ranges::any_of(nodes, [run](const NodeState& state) {
    const RoleStatus& tower = state.status;
    return state.node.role == RoleKind::kTower && state.reachable && tower.run != 0 &&
           (tower.run != run || (tower.airing.next_slot > 0 && !tower.awaits_seals));
  });
}

bool may_an_unheard_host_play(std::span<const NodeState> nodes) {
  return std::ranges::any_of(
             nodes,
             [](const NodeState& state) { return state.reachable && state.status.awaits_seals; }) &&
         std::ranges::any_of(nodes, [](const NodeState& state) {
           return state.node.role == RoleKind::kHost && !state.reachable;
         });
}

AirTaken refusal_for(const AirHolder& holder, std::chrono::system_clock::time_point now) {
  const RunOnAir& run = holder.run;
  const std::uint64_t segments_left = run.segments - std::min(run.segment, run.segments);
  const auto left = std::chrono::ceil<std::chrono::seconds>(
      std::chrono::milliseconds(segments_left * run.segment_ms));
  const std::time_t end = std::chrono::system_clock::to_time_t(now) + left.count();
  const std::string name = run.name.empty() ? "" : ", " + in_quotes(run.name) + ",";
  const std::string whose = run.owner.empty() ? "" : " for " + in_quotes(run.owner);
  const std::string when =
      holder.has_begun
          ? fmt::format("is on air{}, and ends in about {} s, at {:%FT%TZ}", whose, left.count(),
                        fmt::gmtime(end))
          : fmt::format("is about to go on air{}, and ends {} s after that", whose, left.count());
  return AirTaken(fmt::format("run {:016x}{} {}. Wait for it, or end it with --replace", holder.id,
                              name, when));
}

}  // namespace layercast::inline control
