#include "cluster/control/deal/machines.h"

#include <algorithm>
#include <map>
#include <set>

namespace layercast::inline control {
namespace {

// Halfway between what one host gets of its cores, and what each of two does.
constexpr double kUncontendedShare = 0.75;

void add(ClusterMachine& machine, const ClusterMachine& part) {
  const Costs before = machine.speed.costs;
  if (!part.hosts.empty() && part.speed.costs.phone.cores >= before.phone.cores)
    machine.speed = part.speed;
  machine.speed.costs.planning = std::max(before.planning, part.speed.costs.planning);
  machine.speed.costs.encoding = std::max(before.encoding, part.speed.costs.encoding);
  machine.hosts.insert(machine.hosts.end(), part.hosts.begin(), part.hosts.end());
  machine.back_end.insert(machine.back_end.end(), part.back_end.begin(), part.back_end.end());
}

// The nodes with one cores_id().
struct Kin {
  double cores = 0;
  std::map<std::string, ClusterMachine> by_name;
};

// Those that contended make up as many machines as they got whole sets of cores between them.
void add_machines_of(const Kin& kin, std::vector<ClusterMachine>& machines) {
  const auto is_alone = [&](const auto& named) {
    return !named.second.hosts.empty() && named.second.speed.cores >= kUncontendedShare * kin.cores;
  };
  const bool has_clones = std::ranges::any_of(kin.by_name, is_alone);
  double got = 0;
  std::size_t contenders = 0;
  for (const auto& named : kin.by_name) {
    if (named.second.hosts.empty() || is_alone(named)) continue;
    got += named.second.speed.cores;
    ++contenders;
  }
  std::vector<ClusterMachine> shared(contenders < 2 ? 0 : std::max(1.0, got / kin.cores));
  std::size_t next = 0;
  for (const auto& named : kin.by_name) {
    const bool contended = named.second.hosts.empty() ? shared.size() == 1 && !has_clones
                                                      : !shared.empty() && !is_alone(named);
    if (contended) {
      ClusterMachine& machine = shared[next++ % shared.size()];
      const double cores =
          machine.speed.cores + (named.second.hosts.empty() ? 0 : named.second.speed.cores);
      add(machine, named.second);
      machine.speed.cores = std::min(kin.cores, cores);
    } else {
      machines.push_back(named.second);
    }
  }
  machines.insert(machines.end(), shared.begin(), shared.end());
}

MachineSpeed slowest_host_in(std::span<const ClusterMachine> machines) {
  MachineSpeed slowest{.cores = 1};
  for (const ClusterMachine& machine : machines) {
    PhoneCost own = machine.speed.costs.phone;
    own.cores *= machine.hosts.size() / machine.speed.cores;
    slowest.costs.phone = std::ranges::max(slowest.costs.phone, own, {}, &PhoneCost::cores);
  }
  slowest.costs.phone.yardstick = {};
  return slowest;
}

// Each is with the hosts that are listed at its address, if those share their cores. Otherwise it
// counts as the slowest host.
void add_untold_hosts(std::span<const MusteredNode> nodes, std::vector<ClusterMachine>& machines) {
  std::map<std::uint32_t, std::size_t> machine_of;
  for (std::size_t machine = 0; machine < machines.size(); ++machine) {
    for (const std::uint32_t host : machines[machine].hosts) machine_of[host] = machine;
  }
  std::map<std::string, std::set<std::size_t>> listed;
  for (const MusteredNode& one : nodes) {
    if (one.resources && one.node.role == RoleKind::kHost && !one.node.address.empty())
      listed[one.node.address].insert(machine_of.at(one.node.index));
  }
  const MachineSpeed slowest = slowest_host_in(machines);
  for (const MusteredNode& one : nodes) {
    if (one.resources) continue;
    if (const std::set<std::size_t>& there = listed[one.node.address]; there.size() == 1) {
      machines[*there.begin()].hosts.push_back(one.node.index);
    } else {
      machines.push_back({.speed = slowest, .hosts = {one.node.index}, .is_guessed = true});
    }
  }
}

}  // namespace

std::vector<ClusterMachine> machines_of(std::span<const MusteredNode> nodes) {
  std::map<std::uint64_t, Kin> kins;
  for (const auto& [node, resources, speed] : nodes) {
    if (!resources) continue;
    Kin& kin = kins[resources->cores_id];
    kin.cores = resources->cores;
    const ClusterMachine untimed{{kin.cores}};
    add(kin.by_name.try_emplace(resources->machine_name, untimed).first->second,
        node.role == RoleKind::kHost ? ClusterMachine{speed, {node.index}}
                                     : ClusterMachine{speed, {}, {node}});
  }
  std::vector<ClusterMachine> machines;
  for (const auto& [id, kin] : kins) add_machines_of(kin, machines);
  add_untold_hosts(nodes, machines);
  return machines;
}

Tenants count_roles(std::span<const Node> nodes) {
  const auto count = [&](RoleKind role) -> std::uint32_t {
    return std::ranges::count(nodes, role, &Node::role);
  };
  return {.stores = count(RoleKind::kStore),
          .towers = count(RoleKind::kTower),
          .collectors = count(RoleKind::kCollector),
          .hosts = count(RoleKind::kHost)};
}

Shortage at_machine_of(const Node& node, Shortage refusal) {
  refusal.limit = "on the machine of " + node.name() + ", " + refusal.limit;
  return refusal;
}

}  // namespace layercast::inline control
