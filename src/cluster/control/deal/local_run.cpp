#include "cluster/control/deal/local_run.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>

#include "cluster/control/sizing/restarts.h"
#include "cluster/layout/layout.h"

namespace layercast::inline control {
namespace {

constexpr std::uint32_t kUsualHosts = 2;
// Advice leaves a margin, so that it still holds when the costs are measured again.
constexpr double kAdvisedShare = 0.75;
// Receivers are added, up to about one for each core, until each works this share of its time at
// most.
constexpr double kComfortableShare = 0.2;

// Each store member has an etcd, and there is the operator.
constexpr double kBackEndProcesses = 2 * kStores + kTowers + kCollectors + 1;
// Of a host at nice 5, or of its receivers on a core, beside a process at nice 0: see sched(7).
constexpr double kHostWeight = 1.0 / 3;

constexpr double kUrgentHostCores = 0.01;  // A host's other work can wait while a node starts.
constexpr double kFixedBytes = 300e6;

constexpr std::string_view kHostPrefix = "host-";

bool is_host(std::string_view node) { return node.starts_with(kHostPrefix); }

bool restarts_back_end(const Scenario& scenario) {
  return !restarts_of(scenario, std::not_fn(is_host)).empty();
}

// What the scheduler gives so many hosts even while the whole back end is busy.
double cores_held_by_weight(const Machine& machine, std::uint32_t hosts) {
  return machine.cores * hosts * kHostWeight / (hosts * kHostWeight + kBackEndProcesses);
}

// Enough for every host that a fault names.
std::uint32_t default_hosts(const Scenario& scenario) {
  std::uint32_t hosts = std::min(kUsualHosts, scenario.phones());
  for (const Fault& fault : scenario.faults) {
    if (!is_host(fault.node)) continue;
    std::uint32_t number = 0;
    std::from_chars(&fault.node[kHostPrefix.size()], &fault.node[fault.node.size()], number);
    hosts = std::max(hosts, number);
  }
  return hosts;
}

// For phones that need this many cores.
std::uint32_t default_receivers_per_host(const Machine& machine, double cores,
                                         std::uint32_t hosts) {
  const double most = receivers_to_fill(machine.cores, fitted_share(machine.cores));
  return std::max(1.0, std::ceil(std::min(most, cores / kComfortableShare) / hosts));
}

// Names fewer than were chosen, well under the `most` that can restart, which need no more than so
// many cores to wake. Empty if none do. Each then has more phones, and a block may cost it as much
// more: its first phones meet cold caches.
std::string hint_at_fewer_receivers(const Scenario& scenario, const Sizing& sizing,
                                    std::uint32_t most, Duration block, double cores) {
  const std::uint32_t chosen =
      std::min(sizing.receivers_per_host, scenario.phones() / sizing.hosts);
  const auto phones_each = [&](std::uint32_t each) {
    return sampled_phones_each(scenario.phones(), 1.0 * sizing.hosts * each);
  };
  for (std::uint32_t each = std::min(chosen * 3 / 4, (most + 1) / 2); each > 0;
       each = each * 3 / 4) {
    const double dearer = phones_each(each) / phones_each(chosen);
    if (dearer * cores_to_wake(scenario, 1.0 * sizing.hosts * each, block) <= cores)
      return fmt::format(" (--receivers-per-host {} would do)", each);
  }
  return {};
}

ClusterMachine with_all_nodes(const Machine& machine, const Costs& costs, std::uint32_t hosts) {
  ClusterMachine all{.speed = {machine.cores, costs}, .is_local = true};
  all.hosts.resize(hosts);
  std::iota(all.hosts.begin(), all.hosts.end(), 0);
  for (const auto& [role, count] : {std::pair(RoleKind::kStore, kStores),
                                    {RoleKind::kTower, kTowers},
                                    {RoleKind::kCollector, kCollectors}}) {
    for (std::uint32_t index = 0; index < count; ++index)
      all.back_end.push_back({.role = role, .index = index});
  }
  return all;
}

double memory_of_all(const Scenario& scenario, const Costs& costs, const Sizing& sizing,
                     double cores) {
  Tenants all = sizing.tenants[0];
  if (!sizing.rooms.empty()) {
    all = with_guest_receivers(all, cores);
    all.guests = sizing.hosts * std::min(sizing.rooms[0].phones, scenario.phones());
  }
  return kFixedBytes + memory_for(scenario, costs.stored_plan, costs.settings_bytes, all);
}

CpuSplit split_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                   std::uint32_t hosts, const Load& load, double phones_cores) {
  const double urgent = hosts * (kUrgentHostCores + cores_for_a_stream(scenario)) +
                        (phones_cores + load.waking) / kUsableShare;
  // Only a forced run has a back end that needs the whole machine.
  if (urgent <= cores_held_by_weight(machine, hosts) || load.back_end >= machine.cores) return {};
  // Each side gets half of what is spare.
  const double cpus = std::max(
      {std::ceil(load.back_end), cores_for_restarts(machine.cores), (machine.cores - urgent) / 2});
  const Duration tower = costs.planning + costs.encoding;
  return {.back_end = static_cast<std::uint32_t>(cpus),
          .is_set_aside = restarts_back_end(scenario),
          .holds_towers = tower < cpus / kBackEndProcesses * scenario.times().frame_length()};
}

}  // namespace

Costs measure_here(const Planner& planner, const ProcessChoice& choice) {
  const Scenario& scenario = planner.scenario();
  const Machine machine = this_machine();
  const std::uint32_t hosts = choice.hosts.value_or(default_hosts(scenario));
  const std::uint32_t most_receivers =
      hosts *
      choice.receivers_per_host.value_or(default_receivers_per_host(machine, HUGE_VAL, hosts));
  const Costs tower = measure_tower(planner);
  const DearestPlans dearest = dearest_plans(planner);
  Costs costs =
      measure_speed(scenario, dearest, {scenario.phones(), most_receivers}, machine.cores).costs;
  costs.phone.cores *= dearest.stretch_share;
  costs.planning = tower.planning;
  costs.encoding = tower.encoding;
  costs.stored_plan = largest_stored_plan(planner);
  costs.settings_bytes = serialize(RunSettings{.scenario = scenario}).size();
  return costs;
}

Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice) {
  const double needed = scenario.phones() * costs.phone.cores;
  const double at_the_peak = cores_for(scenario, scenario.phones() * costs.phone.cpu);
  const std::uint32_t hosts = choice.hosts.value_or(default_hosts(scenario));
  const Machine for_hosts{machine.cores -
                          (restarts_back_end(scenario) ? cores_for_restarts(machine.cores) : 0)};
  const std::uint32_t most = most_to_restart(costs.receiver.start, scenario, for_hosts.cores);
  const std::uint32_t each = choice.receivers_per_host.value_or(
      std::min(most, default_receivers_per_host(for_hosts, at_the_peak, hosts)));

  const ClusterMachine all = with_all_nodes(machine, costs, hosts);
  Sizing sizing{deal_phones(scenario, hosts, each, {&all, 1}, choice.stand_ins), hosts, each};
  const Load load = load_on(machine.cores, scenario, costs, sizing.tenants[0]);
  sizing.cpu_split = split_for(machine, scenario, costs, hosts, load, at_the_peak);

  // A cluster's nodes tell of these two themselves.
  std::optional<Shortage> refusal =
      refuse_memory(memory_of_all(scenario, costs, sizing, for_hosts.cores), machine.free_memory);
  if (!refusal && sizing.phones_that_fit > 0 && sizing.tenants[0].receivers > 1.0 * hosts * most) {
    refusal = {fmt::format("a host can restart only {} receivers within {} segments", most,
                           kSegmentsToResume),
               remedy_for_restarts(most)};
  }
  if (refusal) {
    static_cast<Shortage&>(sizing) = *refusal;
    sizing.phones_that_fit = 0;
  } else if (needed + load.waking > load.usable &&
             (sizing.phones_that_fit > 0 || sizing.is_for_waking)) {
    sizing.limit += hint_at_fewer_receivers(scenario, sizing, most, costs.receiver.block,
                                            kAdvisedShare * load.usable - needed);
  }
  return sizing;
}

}  // namespace layercast::inline control
