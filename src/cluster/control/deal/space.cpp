#include "cluster/control/deal/space.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace layercast::inline control {
namespace {

// Containers that share their cores share their machine's memory too, so they go by one name.
std::map<std::string, std::string> common_names(std::span<const MusteredNode> nodes) {
  std::map<std::string, std::string> common;
  std::map<std::uint32_t, std::string> of_host;
  for (const auto& [node, resources, speed] : nodes) {
    if (!resources) continue;
    common[resources->machine_name] = resources->machine_name;
    if (node.role == RoleKind::kHost) of_host[node.index] = resources->machine_name;
  }
  for (const ClusterMachine& machine : machines_of(nodes)) {
    for (const std::uint32_t host : machine.hosts)
      common[of_host[host]] = of_host[machine.hosts.front()];
  }
  return common;
}

std::optional<Shortage> refuse_memory_of(const RunSettings& settings, std::size_t stored_plan,
                                         std::span<const MusteredNode> nodes) {
  struct Limit {
    Node tightest;
    std::uint64_t free = UINT64_MAX;
    double needed = 0;
  };
  std::map<std::pair<std::string, std::uint64_t>, Limit> limits;
  const std::map<std::string, std::string> names = common_names(nodes);
  const std::size_t settings_bytes = serialize(settings).size();
  for (const auto& [node, resources, speed] : nodes) {
    if (!resources) continue;
    Tenants own = count_roles({&node, 1});
    own.phones = node.role == RoleKind::kHost ? settings.assignment().seats(node.index) : 0;
    own.receivers = std::min(own.phones, settings.receivers_per_host);
    if (settings.stand_ins && node.role == RoleKind::kHost) {
      const std::uint32_t hosts_here = settings.sharing.empty() ? 1 : settings.sharing[node.index];
      own = with_guest_receivers(own, resources->cores / hosts_here);
      own.guests = std::min(settings.room_of(node.index).phones, settings.scenario.phones());
    }
    const double more =
        std::max(0.0, memory_for(settings.scenario, stored_plan, settings_bytes, own) -
                          resources->held_memory);
    for (const auto& [key, free] : resources->free_memory) {
      Limit& limit = limits[{names.at(resources->machine_name), key}];
      limit.needed += more;
      if (free <= limit.free) limit = {node, free, limit.needed};
    }
  }
  for (const auto& [key, limit] : limits) {
    if (const std::optional<Shortage> refusal = refuse_memory(limit.needed, limit.free))
      return at_machine_of(limit.tightest, *refusal);
  }
  return std::nullopt;
}

// A run does without one store member, and without one collector.
std::optional<Shortage> refuse_disks_of(RoleKind role, double needed, std::string_view contents,
                                        std::span<const MusteredNode> nodes) {
  std::vector<std::string> full;
  for (const auto& [node, resources, speed] : nodes) {
    if (node.role == role && resources && resources->free_disk < needed)
      full.push_back(node.name());
  }
  if (full.size() < 2) return std::nullopt;
  return Shortage{fmt::format("the disks of {} and {} are too full for its {:.1f} MB of {}",
                              full[0], full[1], needed / 1e6, contents),
                  "larger disks or fewer segments"};
}

}  // namespace

std::optional<Shortage> refuse_space(const RunSettings& settings, std::size_t stored_plan,
                                     std::span<const MusteredNode> nodes) {
  if (auto refusal = refuse_memory_of(settings, stored_plan, nodes)) return refusal;
  // A member keeps each plan in its ledger and in etcd.
  const double plans = 2.0 * settings.scenario.segments * stored_plan;
  if (auto refusal = refuse_disks_of(RoleKind::kStore, plans, "plans", nodes)) return refusal;
  const double reports =
      disk_for_reports(settings.scenario, settings.hosts - settings.left_out.size());
  return refuse_disks_of(RoleKind::kCollector, reports, "reports", nodes);
}

}  // namespace layercast::inline control
