#include "cluster/control/sizing/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "cluster/control/sizing/restarts.h"
#include "cluster/layout/layout.h"
#include "core/base/error.h"

namespace layercast::inline control {
namespace {

constexpr std::uint32_t kUsualHosts = 2;
// Advice leaves a margin, so that it still holds when the costs are measured again.
constexpr double kAdvisedShare = 0.75;
// Receivers are added, up to one for each core, until each works this share of its time at most.
constexpr double kComfortableShare = 0.2;
// The other nodes' bursts grow with the crowd. They outrank a receiver, and cost it a cohort if
// they take its core for a margin. So of this many cores, one has no receiver.
constexpr double kCoresWithOneFree = 16;

// Each store member has an etcd, and there is the operator.
constexpr double kBackEndProcesses = 2 * kStores + kTowers + kCollectors + 1;
// Of a host at nice 5, or of its receivers on a core, beside a process at nice 0: see sched(7).
constexpr double kHostWeight = 1.0 / 3;

constexpr double kUrgentHostCores = 0.01;  // A host's other work can wait while a node starts.
constexpr double kFixedBytes = 300e6;
constexpr double kStoreDiskBytes = 130e6;  // etcd reserves two files for its log.

// The smallest commit took about 3 ms with the store on its machine. No shorter segment was tried.
constexpr std::uint32_t kQuickestCommitMs = 2;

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
  const double open = machine.cores - std::floor(machine.cores / kCoresWithOneFree);
  return std::max(1.0, std::ceil(std::min(open, cores / kComfortableShare) / hosts));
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

std::uint32_t most_receivers(const Machine& machine, const Scenario& scenario,
                             const ProcessChoice& choice) {
  const std::uint32_t hosts = choice.hosts.value_or(default_hosts(scenario));
  return hosts * choice.receivers_per_host.value_or(
                     default_receivers_per_host(machine, machine.cores, hosts));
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

Sizing size_for(const Machine& machine, const Planner& planner, const ProcessChoice& choice) {
  const Scenario& scenario = planner.scenario();
  const Costs costs = measure_costs(machine, planner, most_receivers(machine, scenario, choice));
  return size_for(machine, scenario, costs, choice);
}

Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice) {
  const double segment_s = scenario.segment_ms / 1000.0;
  const double per_phone = to_seconds(costs.phone.cpu) / segment_s;
  const double needed = scenario.phones() * per_phone;

  Sizing sizing;
  sizing.hosts = choice.hosts.value_or(default_hosts(scenario));
  const double for_restarts = restarts_back_end(scenario) ? cores_for_restarts(machine.cores) : 0;
  const Machine for_hosts{machine.cores - for_restarts};
  const std::uint32_t most = most_to_restart(costs.receiver.start, scenario, for_hosts.cores);
  sizing.receivers_per_host = choice.receivers_per_host.value_or(
      std::min(most, default_receivers_per_host(for_hosts, needed, sizing.hosts)));

  // None starts without a phone.
  const double receivers =
      std::min<double>(1.0 * sizing.hosts * sizing.receivers_per_host, scenario.phones());
  Tenants all{.stores = kStores,
              .towers = kTowers,
              .collectors = kCollectors,
              .hosts = sizing.hosts,
              .streams = sizing.hosts,
              .receivers = static_cast<std::uint32_t>(receivers),
              .phones = scenario.phones(),
              .cores_for_restarts = for_restarts};
  if (choice.stand_ins.when == StandInUse::kAlways) {
    all = with_guest_receivers(all, for_hosts.cores);
    sizing.rooms.assign(sizing.hosts, room_of_a_host(machine.cores, scenario, costs, all));
    all.guests = sizing.hosts * std::min(sizing.rooms[0].phones, scenario.phones());
  }
  const Load load = load_on(machine.cores, scenario, costs, all);
  sizing.cpu_split = split_for(machine, scenario, costs, sizing.hosts, load, needed);
  sizing.extra_head_start = extra_head_start_for(scenario, load, needed);

  const std::string hint =
      needed + load.waking > load.usable
          ? hint_at_fewer_receivers(scenario, sizing, most, costs.receiver.block,
                                    kAdvisedShare * load.usable - needed)
          : "";
  std::optional<Shortage> refusal = refuse_memory(
      kFixedBytes + memory_for(scenario, costs.stored_plan, all), machine.free_memory);
  if (!refusal) refusal = refuse_receivers(machine.cores, scenario, costs, all);
  if (!refusal)
    refusal = refuse_host_restarts(for_hosts.cores, scenario, restarts_of(scenario, is_host));
  if (!refusal) {
    refusal = refuse_host_restarts(machine.cores, scenario, restarts_of(scenario, is_host),
                                   restarts_of(scenario, std::not_fn(is_host)));
  }
  if (refusal) {
    sizing.limit = refusal->limit + (refusal->is_for_waking ? hint : "");
    sizing.remedy = refusal->remedy;
    return sizing;
  }

  if (receivers > 1.0 * sizing.hosts * most) {
    sizing.limit = fmt::format("a host can restart only {} receivers within {} segments", most,
                               kSegmentsToResume);
    sizing.remedy = remedy_for_restarts(most);
    return sizing;
  }

  sizing.phones_that_fit = std::min(load.for_phones / per_phone, 1e9);
  sizing.limit = fmt::format(
      "the phones need {:.2f} cores at {:.0f} µs a segment each, and {:.0f} receivers on this "
      "machine have {:.2f} to give",
      needed, to_seconds(costs.phone.cpu) * 1e6, receivers, load.for_phones);
  if (for_restarts > 0)
    sizing.limit +=
        fmt::format(", beside {:g} for the nodes that the scenario restarts", for_restarts);
  sizing.limit += hint;

  std::vector<double> rooms;
  rooms.reserve(sizing.rooms.size());
  for (const HostRoom& room : sizing.rooms) rooms.push_back(room.phones);
  if (const Survivors left = survivors_of(rooms, choice.stand_ins);
      left.phones < sizing.phones_that_fit) {
    static_cast<Shortage&>(sizing) = left;
    sizing.phones_that_fit = left.phones;
  }
  return sizing;
}

void check_disk(const Scenario& scenario, std::uint32_t hosts, const Path& out) {
  const double plans = scenario.segments + kTowers * plans_held_by_tower(scenario);
  // The operator has a copy too.
  const double reports = (kCollectors + 1) * disk_for_reports(scenario, hosts);
  const double needed = kStores * kStoreDiskBytes + plans * scenario.budget + reports;
  const auto free = static_cast<double>(free_disk_space(out));
  if (needed <= free) return;
  throw MachineFailure(
      fmt::format("{}. It has {:.0f} MB free, and the run needs at least {:.0f} MB",
                  full_disk(out).what(), free / 1e6, needed / 1e6));
}

void check_store(const Planner& planner, double most_bytes) {
  const Scenario& scenario = planner.scenario();
  const auto segments = static_cast<double>(scenario.segments);
  if (segments * scenario.budget < most_bytes / 2) return;  // Even without compression.
  const double bytes = segments * largest_stored_plan(planner);
  if (bytes <= most_bytes) return;
  throw BadInput(fmt::format(
      "the plans of this run would take {:.1f} GB in the store, whose limit is {:.0f} GB. Use at "
      "most {:.0f} segments",
      bytes / 1e9, most_bytes / 1e9, std::floor(segments * most_bytes / bytes)));
}

void check_pace(const Scenario& scenario) {
  const std::uint64_t before_air = std::uint64_t{scenario.plan_ahead} + 1;
  const std::uint64_t on_air =
      std::uint64_t{scenario.segments} * scenario.segment_ms / kQuickestCommitMs;
  if (before_air + on_air >= scenario.segments) return;
  throw MachineFailure(fmt::format(
      "segments of {} ms cannot be aired in real time: the store takes at least {} ms to commit "
      "each one's plan. Use longer segments, a plan_ahead that covers the run, or --force",
      scenario.segment_ms, kQuickestCommitMs));
}

}  // namespace layercast::inline control
