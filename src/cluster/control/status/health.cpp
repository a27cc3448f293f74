#include "cluster/control/status/health.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/control/run/air_holder.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/status/readiness.h"
#include "cluster/control/supervisor/supervisor.h"
#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

// A thousand links can take longer to open than any one may, so it goes on until `unheard` has not
// fallen for a while. Halfway through such a lull it calls `in_a_lull`.
void await_first_answers(Loop& loop, const std::function<bool()>& done,
                         const std::function<std::size_t()>& unheard,
                         const std::function<void()>& in_a_lull) {
  const auto hears_more = [&] {
    const std::size_t before = unheard();
    loop.run_until(done, kLinkTimeout / 3);
    return unheard() < before;
  };
  hears_more();
  while (!done()) {
    if (hears_more()) continue;
    in_a_lull();
    if (!hears_more()) return;
  }
}

// A store that does not answer shows in its members and the towers.
std::string why_crowded(StoreClient& store) {
  try {
    refuse_if_crowded(store.runs(std::chrono::seconds(1)));
  } catch (const StoreUnreachable&) {
    return {};
  } catch (const MachineFailure& refusal) {
    return refusal.what();
  }
  return {};
}

// A run needs none of the older plans, for which a member that takes requests may still wait.
bool could_serve_a_run(const NodeState& state) {
  const bool only_lacks_older_plans = state.node.role == RoleKind::kStore && state.reachable &&
                                      !state.is_misled && state.status.ready &&
                                      state.status.is_deaf;
  return trouble_of(state).empty() || only_lacks_older_plans;
}

}  // namespace

std::vector<std::string> obstacles_among(std::span<const NodeState> nodes,
                                         std::uint32_t hosts_needed) {
  std::vector<std::string> obstacles;
  const auto stranger =
      std::ranges::find_if(nodes, [](const NodeState& state) { return !state.conflict.empty(); });
  if (stranger != nodes.end()) obstacles.push_back(stranger->conflict);
  const auto require = [&](RoleKind role, std::uint32_t needed) {
    const auto ready = std::ranges::count_if(nodes, [&](const NodeState& state) {
      return state.node.role == role && could_serve_a_run(state);
    });
    if (ready >= needed) return;
    obstacles.push_back(
        fmt::format("a run needs {}, and has {} ready", counted(needed, name_of(role)), ready));
  };
  require(RoleKind::kStore, kStores - 1);
  require(RoleKind::kTower, kTowers - 1);
  require(RoleKind::kCollector, kCollectors - 1);
  require(RoleKind::kHost, hosts_needed);
  return obstacles;
}

Health check_health(const ClusterDirectory& cluster, std::uint32_t hosts_needed) {
  Loop loop;
  Network network(loop, cluster.keys_of(kOperator));
  const StatusMonitor monitor(network, cluster.layout());
  StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
  std::string crowded;
  bool has_asked_store = false;
  Worker worker(loop);
  worker.submit([&] { crowded = why_crowded(store); }, [&] { has_asked_store = true; });
  const auto has_heard_all = [&] {
    return has_asked_store && std::ranges::all_of(monitor.nodes(), &NodeState::reachable);
  };
  const auto never_heard = [&] {
    return std::ranges::count(monitor.nodes(), 0U, &NodeState::start);
  };
  Layout silent;
  std::optional<SupervisorLinks> supervisors;
  const auto ask_supervisors = [&] {
    if (supervisors) return;
    for (const NodeState& state : monitor.nodes()) {
      if (!state.reachable) silent.nodes.push_back(state.node);
    }
    supervisors.emplace(network, silent);
  };
  await_first_answers(loop, has_heard_all, never_heard, ask_supervisors);
  store.cancel();

  const auto is_struck = [&](const Node& node) {
    return supervisors && supervisors->is_struck(node);
  };
  const auto would_be_lifted = [&](const Node& node) {
    return is_struck(node) && !supervisors->is_held(node);
  };
  Health health{monitor.nodes(),
                obstacles_among(once_lifted(monitor.nodes(), would_be_lifted), hosts_needed)};
  for (NodeState& state : health.nodes) state.is_struck = is_struck(state.node);
  if (has_asked_store && !crowded.empty()) health.obstacles.push_back(std::move(crowded));
  if (const std::optional<AirHolder> holder = air_holder(monitor.nodes(), is_struck, {})) {
    health.obstacles.emplace_back(refusal_for(*holder, std::chrono::system_clock::now()).what());
  }
  return health;
}

}  // namespace layercast::inline control
