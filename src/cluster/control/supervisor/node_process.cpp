#include "cluster/control/supervisor/node_process.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

#include "cluster/collector/collector.h"
#include "cluster/control/registry/follower.h"
#include "cluster/control/registry/registry.h"
#include "cluster/control/status/status.h"
#include "cluster/control/stop_request.h"
#include "cluster/feed/timing.h"
#include "cluster/host/host.h"
#include "cluster/layout/address.h"
#include "cluster/layout/loopback.h"
#include "cluster/node/data_directory.h"
#include "cluster/node/metrics_page.h"
#include "cluster/store/member/member.h"
#include "core/base/error.h"
#include "os/machine.h"

namespace layercast::inline control {
namespace {

// Where nodes share a machine, hosts that all seek new relays at once must not starve the towers.
// Threads inherit the priority, so this comes before any is made.
void yield_to_towers() {
  constexpr int kHostNiceness = 5;
  if (getpriority(PRIO_PROCESS, 0) < kHostNiceness) setpriority(PRIO_PROCESS, 0, kHostNiceness);
}

std::unique_ptr<Role> start_role(const NodeContext& context, const NodeRequest& request,
                                 const ProcessStart& start) {
  switch (context.self.role) {
    case RoleKind::kStore:
      return start_store(context);
    case RoleKind::kTower:
      return start_tower(context, request.tower);
    case RoleKind::kHost:
      return start_host(context, start);
    case RoleKind::kCollector:
      return start_collector(context);
  }
  abort_on_bug(__FILE__, __LINE__);
}

}  // namespace

const Node& node_named(const ClusterDirectory& cluster, const std::string& name) {
  const Node* node = cluster.layout().find(name);
  if (node == nullptr) {
    throw BadInput("the cluster in " + cluster.path().string() + " has no node named \"" + name +
                   "\"; nodes have names such as tower-1 and host-1");
  }
  return *node;
}

Descriptor place_node(ClusterDirectory& cluster, const NodeRequest& request) {
  const Node& self = node_named(cluster, request.name);
  if (request.address == "") throw BadInput("--address is empty");
  Location location{request.address.value_or(self.address), self.first_port};
  Descriptor claim;
  if (request.port) {
    location.first_port = std::min<std::uint32_t>(*request.port, UINT16_MAX);
  } else if (self.address.empty()) {
    FreePorts ports = claim_free_ports(self.first_port);
    location.first_port = ports.first_port;
    claim = std::move(ports.claim);
  }
  // A cluster on loopback is open to no other machine.
  const std::vector<Node>& nodes = cluster.layout().nodes;
  const auto is_inside = [](const Node& node) {
    return node.address.empty() || is_loopback(node.address);
  };
  if (location.address.empty() && std::ranges::all_of(nodes, is_inside)) {
    location.address = nodes.front().address;
  }
  if (location != self.location()) cluster.relocate(self, location);
  return claim;
}

void run_node(const NodeRequest& request, const FailedStarts& failed_starts, HoldupWatch& watch) {
  // A host answers for its time from here, however long its disk takes.
  const Instant started = BootClock::now();
  std::optional<PauseWatch> pauses(std::in_place);
  ClusterDirectory cluster = ClusterDirectory::open(request.cluster);
  const Descriptor ports = place_node(cluster, request);
  const Node& self = node_named(cluster, request.name);
  const Keys keys = cluster.keys_of(request.name);
  const Path data_directory = std::filesystem::absolute(request.data_directory);
  const Descriptor claim = claim_data_directory(data_directory, cluster.layout(), self);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(request.name));
  // A host and its supervisor each report to a collector, and may follow its registry.
  allow_links_to((self.role == RoleKind::kCollector ? 4 : 1) * cluster.layout().nodes.size());
  if (self.role == RoleKind::kHost) yield_to_towers();

  Loop loop;
  const StopRequest stop(loop);
  Network network(loop, keys);
  const Subscription cut = loop.on_signal(kCutSignal, [&] { network.set_cut(true); });
  const Subscription heal = loop.on_signal(kHealSignal, [&] { network.set_cut(false); });
  network.listen(self);
  std::optional<Registry> registry;
  std::optional<RegistryFollower> follower;
  if (keeps_registry(self.role)) {
    registry.emplace(loop, network, cluster.layout(), self);
  } else {
    follower.emplace(loop, network, cluster.layout(), &self);
  }

  Metrics metrics;
  const NodeContext context{.layout = cluster.layout(),
                            .self = self,
                            .keys = keys,
                            .data_directory = data_directory,
                            .loop = loop,
                            .network = network,
                            .metrics = metrics};
  const MetricsPage metrics_page(context);
  const ProcessStart start{started, pauses->take_pauses(), failed_starts.since(),
                           failed_starts.length(), failed_starts.before_reboot()};
  pauses.reset();
  const std::unique_ptr<Role> role = start_role(context, request, start);
  const StatusService status(context, *role);
  failed_starts.move_word_to_disk();
  const auto note_progress = [&] {
    watch.note_progress();
    if (!watch.has_started() && role->status().ready) watch.note_started();
  };
  const Subscription beats = is_host(request) ? loop.every(kBeat, note_progress) : nullptr;
  spdlog::info("started");
  loop.run();
  watch.end();
  role->leave();
  // Each further request to end stops the loop again.
  const Instant limit = BootClock::now() + kTimeToLeave;
  while (!role->has_left() && BootClock::now() < limit) {
    loop.run_until([&] { return role->has_left(); }, limit - BootClock::now());
  }
}

}  // namespace layercast::inline control
