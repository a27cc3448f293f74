#include "cluster/control/status/health.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/control/run/kept_runs.h"
#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

// A thousand links can take longer to open than any one may. A lull so long ends the wait for them.
constexpr Duration kLull = std::chrono::seconds(2);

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

}  // namespace

std::string trouble_of(const NodeState& state) {
  if (!state.conflict.empty()) return "it runs another version";
  if (!state.reachable) return "it is out of reach";
  return state.is_misled ? kMisled : state.status.trouble;
}

std::vector<std::string> obstacles_among(std::span<const NodeState> nodes,
                                         std::uint32_t hosts_needed) {
  std::vector<std::string> obstacles;
  const auto stranger =
      std::ranges::find_if(nodes, [](const NodeState& state) { return !state.conflict.empty(); });
  if (stranger != nodes.end()) obstacles.push_back(stranger->conflict);
  const auto require = [&](RoleKind role, std::uint32_t needed) {
    const auto ready = std::ranges::count_if(nodes, [&](const NodeState& state) {
      return state.node.role == role && trouble_of(state).empty();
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
  loop.run_until(has_heard_all, kLinkTimeout - kLull);
  for (auto before = std::ssize(monitor.nodes()) + 1; never_heard() < before;) {
    before = never_heard();
    loop.run_until(has_heard_all, kLull);
  }
  store.cancel();

  Health health{monitor.nodes(), obstacles_among(monitor.nodes(), hosts_needed)};
  if (has_asked_store && !crowded.empty()) health.obstacles.push_back(std::move(crowded));
  return health;
}

}  // namespace layercast::inline control
