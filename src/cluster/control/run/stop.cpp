#include "cluster/control/run/stop.h"

#include <algorithm>

#include "cluster/control/status/readiness.h"
#include "cluster/control/supervisor/supervisor.h"
#include "cluster/store/store_client.h"
#include "os/random_id.h"

namespace layercast::inline control {
namespace {

// The towers plan it, so that it takes the place of the stopped run on their disks too.
RunSettings blank_run() {
  return {.id = random_id(),
          .scenario = {.name = "Off air",
                       .segments = 1,
                       .packet_bytes = 100,
                       .budget = 20,
                       .video = {.sizes = {{100}}},
                       .groups = {{.name = "nobody", .phones = 1, .target_layer = 1}}},
          .blank = true};
}

std::uint64_t store_blank_run(Loop& loop, const ClusterDirectory& cluster,
                              std::span<const NodeState> towers, Duration patience) {
  std::uint64_t serial = 0;
  for (const NodeState& tower : towers) serial = std::max(serial, tower.status.highest_serial);
  StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
  bool stored = false;
  Worker worker(loop);
  worker.submit([&] { serial = store.begin_run(blank_run(), patience, serial).serial; },
                [&] { stored = true; });
  while (!loop.run_until([&] { return stored; }, patience)) continue;
  return serial;
}

}  // namespace

std::optional<RunId> stop_run(const ClusterDirectory& cluster, Duration patience) {
  Loop loop;
  Network network(loop, cluster.keys_of(kOperator));
  const StatusMonitor monitor(network, {.nodes = cluster.layout().with_role(RoleKind::kTower)});
  SupervisorLinks supervisors(network, cluster.layout());
  const std::vector<NodeState>& towers = monitor.nodes();

  const bool hears_both = loop.run_until(
      [&] { return std::ranges::all_of(towers, &NodeState::reachable); }, kLinkTimeout / 2);
  const NodeState* on_air = tower_on_air(towers);
  if (hears_both && on_air == nullptr) return std::nullopt;
  std::optional<RunId> stopped;
  if (on_air != nullptr && !on_air->status.stopped) stopped = on_air->status.run;

  supervisors.lift_faults();
  const std::uint64_t serial = store_blank_run(loop, cluster, towers, patience);
  supervisors.claim(serial);
  const auto lags = [&](const NodeState& tower) {
    return tower.reachable && tower.status.highest_serial < serial;
  };
  if (!loop.run_until([&] { return std::ranges::none_of(towers, lags); }, patience)) {
    throw MachineFailure(std::ranges::find_if(towers, lags)->node.name() +
                         " does not hear the store, and sends until its plans run out");
  }
  return stopped;
}

}  // namespace layercast::inline control
