#include "cluster/control/sizing/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "cluster/control/sizing/room.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/layout/layout.h"
#include "cluster/receiver/timetable.h"
#include "core/base/error.h"
#include "core/coding/air.h"

namespace layercast::inline control {
namespace {

constexpr std::uint32_t kUsualHosts = 2;
// The share of a core's time that phones may fill. The rest is slack.
constexpr double kUsableShare = 0.8;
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

// Hundreds that wake together are not dealt evenly to the cores: see journal/run-sizing.md.
constexpr double kUnevenWakes = 1.25;

// What the processes cost beside the phones, on a busy machine: see journal/run-sizing.md.
constexpr double kFixedCores = 0.3;
// Each segment takes commits, reports and their syncs. Short ones share those, so that cost levels
// off. It is half of the most at this length.
constexpr double kMostCoresForSegments = 2.5;
constexpr double kMostHostCoresForSegments = 0.28;
constexpr double kHalfCostSegmentMs = 25;
constexpr double kHostCores = 0.03;        // With its parents' and the collectors' work for it.
constexpr double kUrgentHostCores = 0.01;  // The rest of that can wait while a node starts.
constexpr double kHostSecondsPerByte = 6e-9;
constexpr double kFixedBytes = 300e6;
constexpr double kHostBytes = 10e6;
constexpr double kSegmentsHeldByHost = 16;
constexpr double kReceiverBytes = 0.6e6;
constexpr double kStoreDiskBytes = 130e6;  // etcd reserves two files for its log.

// etcd keeps 5,500 entries of its log in memory, and Go a quarter more as garbage.
constexpr double kPlansHeldByStore = 7000;

// The smallest commit took about 3 ms with the store on its machine. No shorter segment was tried.
constexpr std::uint32_t kQuickestCommitMs = 2;

constexpr std::string_view kHostPrefix = "host-";

bool restarts_back_end(const Scenario& scenario) {
  return std::ranges::any_of(scenario.faults, [](const Fault& fault) {
    return (fault.kind == FaultKind::kKill || fault.kind == FaultKind::kRestart) &&
           !fault.node.starts_with(kHostPrefix);
  });
}

// Nodes that start together take turns on these. With fewer, the store would be out for longer.
double cores_for_restarts(const Machine& machine) {
  return std::min(machine.cores / 2, std::clamp(std::round(machine.cores / 3), 1.0, 3.0));
}

// What the scheduler gives so many hosts even while the whole back end is busy.
double cores_held_by_weight(const Machine& machine, std::uint32_t hosts) {
  return machine.cores * hosts * kHostWeight / (hosts * kHostWeight + kBackEndProcesses);
}

// Enough for every host that a fault names.
std::uint32_t default_hosts(const Scenario& scenario) {
  std::uint32_t hosts = std::min(kUsualHosts, scenario.phones());
  for (const Fault& fault : scenario.faults) {
    if (!fault.node.starts_with(kHostPrefix)) continue;
    std::uint32_t number = 0;
    std::from_chars(&fault.node[kHostPrefix.size()], &fault.node[fault.node.size()], number);
    hosts = std::max(hosts, number);
  }
  return hosts;
}

// Each takes about a byte a slot.
double plans_held_by_tower(const Scenario& scenario) {
  return std::min(scenario.segments, scenario.plan_ahead + 1);
}

// For phones that need this many cores.
std::uint32_t default_receivers_per_host(const Machine& machine, double cores,
                                         std::uint32_t hosts) {
  const double open = machine.cores - std::floor(machine.cores / kCoresWithOneFree);
  return std::max(1.0, std::ceil(std::min(open, cores / kComfortableShare) / hosts));
}

// What so many receivers need beside their phones.
double cores_to_wake(const Scenario& scenario, double receivers, Duration block) {
  return kUnevenWakes * receivers * to_seconds(block) / to_seconds(scenario.times().frame_length());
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

double share_of_most_for_segments(const Scenario& scenario) {
  return 1 / (1 + scenario.segment_ms / kHalfCostSegmentMs);
}

double cores_for_a_stream(const Scenario& scenario) {
  return kHostSecondsPerByte * scenario.budget * slot_stride(scenario.packet_bytes) /
         to_seconds(scenario.times().frame_length());
}

// What so many hosts, with so many streams of the feed, need beside their phones.
double cores_for_hosts(const Scenario& scenario, std::uint32_t hosts, std::uint32_t streams) {
  const double each = kHostCores + kMostHostCoresForSegments * share_of_most_for_segments(scenario);
  return hosts * each + streams * cores_for_a_stream(scenario);
}

}  // namespace

double phones_that_fit(const Scenario& scenario, const MachineSpeed& speed, const HostLoad& load) {
  // The nodes are there whatever the crowd, and their figures are those of a busy machine.
  constexpr double kLeastShareLeft = 0.25;
  if (speed.dearest_phone >= kUsableShare * scenario.times().margin()) return 0;
  const double overhead = cores_for_hosts(scenario, load.hosts, load.streams) + load.towers_cores +
                          kFixedCores * load.back_end_nodes / (kStores + kTowers + kCollectors);
  const double left = std::max(speed.cores - overhead, kLeastShareLeft * speed.cores);
  return std::min(kUsableShare * std::min<double>(left, load.receivers) / speed.phone.cores, 1e9);
}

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

  Sizing sizing{.hosts = choice.hosts.value_or(default_hosts(scenario))};
  const double for_restarts = restarts_back_end(scenario) ? cores_for_restarts(machine) : 0;
  const Machine for_hosts{machine.cores - for_restarts};
  const std::uint32_t most = most_to_restart(costs.receiver.start, scenario, for_hosts.cores);
  sizing.receivers_per_host = choice.receivers_per_host.value_or(
      std::min(most, default_receivers_per_host(for_hosts, needed, sizing.hosts)));

  // None starts without a phone.
  const double receivers =
      std::min<double>(1.0 * sizing.hosts * sizing.receivers_per_host, scenario.phones());
  const double segment_bytes =
      static_cast<double>(scenario.budget) * slot_stride(scenario.packet_bytes);
  // A host holds the feed's lead twice: to relay it, and to release it.
  const double segments_ahead =
      2 * to_seconds(FeedSchedule(scenario).ahead()) / to_seconds(scenario.times().frame_length());
  const double memory =
      kFixedBytes + receivers * kReceiverBytes +
      kStores * std::min(kPlansHeldByStore, 1.0 * kTowers * scenario.segments) * costs.stored_plan +
      kTowers * plans_held_by_tower(scenario) * scenario.budget +
      sizing.hosts * (kHostBytes + (kSegmentsHeldByHost + segments_ahead) * segment_bytes);
  if (memory > static_cast<double>(machine.free_memory)) {
    sizing.limit =
        fmt::format("the processes need about {:.1f} GB of memory, and {:.1f} GB is free",
                    memory / 1e9, static_cast<double>(machine.free_memory) / 1e9);
    sizing.remedy = "fewer hosts and receivers, or a smaller plan_ahead";
    return sizing;
  }

  const double planning = to_seconds(costs.planning) / segment_s;
  if (const double spare = std::min(1.0, machine.cores / kTowers); planning > spare) {
    sizing.limit = fmt::format("each tower needs {:.2f} cores to plan in time, and can use {:.2f}",
                               planning, spare);
    sizing.remedy = "longer segments, fewer groups or a larger plan_ahead";
    return sizing;
  }

  const double encoding = to_seconds(costs.encoding) / segment_s;
  if (const double spare = kUsableShare * std::min(1.0, machine.cores / kTowers - planning);
      encoding > spare) {
    sizing.limit = fmt::format(
        "each tower needs {:.2f} cores to encode in time, and can use {:.2f}", encoding, spare);
    sizing.remedy = "the planner's own codes, a smaller budget or smaller layers";
    return sizing;
  }

  const double margin_s = to_seconds(scenario.times().margin());
  const std::string wider_margin =
      scenario.spread().ms > 0 ? "a smaller spread_ms" : "a longer deadline_ms";
  const bool is_lone = leaves_a_phone_alone(scenario.phones(), receivers);
  const double dearest_s =
      to_seconds(std::max(costs.dearest_phone, is_lone ? costs.dearest_lone_phone : Duration()));
  if (dearest_s >= kUsableShare * margin_s) {
    sizing.limit =
        fmt::format("one phone takes up to {:.1f} ms here, and the deadline leaves it {:.0f} ms",
                    dearest_s * 1000, margin_s * 1000);
    sizing.remedy = "smaller layers or " + wider_margin;
    if (to_seconds(costs.dearest_phone) < kUsableShare * margin_s)
      sizing.remedy = "more phones to a receiver, " + sizing.remedy;
    return sizing;
  }

  const double on_a_core =
      std::ceil(receivers / waves_for(scenario, receivers, for_hosts.cores) / for_hosts.cores);
  if (on_a_core * dearest_s >= kUsableShare * margin_s) {
    sizing.limit = fmt::format(
        "{:.0f} phones of up to {:.1f} ms would share a core, and the deadline leaves them {:.0f} "
        "ms",
        on_a_core, dearest_s * 1000, margin_s * 1000);
    sizing.remedy += " or " + wider_margin;
    return sizing;
  }

  const double of_the_most = share_of_most_for_segments(scenario);
  const double to_commit = kMostCoresForSegments * of_the_most;
  const double to_report = sizing.hosts * kMostHostCoresForSegments * of_the_most;
  if (to_commit > kFixedCores && to_commit + to_report >= for_hosts.cores) {
    sizing.limit = fmt::format(
        "to commit and report segments of {} ms, the nodes need {:.2f} cores, and have {:.2f}",
        scenario.segment_ms, to_commit + to_report, for_hosts.cores);
    sizing.remedy = "longer segments";
    return sizing;
  }

  const double back_end = std::max(kFixedCores, to_commit) + kTowers * (planning + encoding);
  const double for_bytes = cores_for_a_stream(scenario);
  const double hosts = cores_for_hosts(scenario, sizing.hosts, sizing.hosts);
  // The store, which is half of the fixed cost, has the cores for restarts.
  const double overhead = back_end - std::min(kFixedCores / 2, for_restarts) + hosts;
  const double usable = kUsableShare * std::max(0.0, for_hosts.cores - overhead);
  const double waking = cores_to_wake(scenario, receivers, costs.receiver.block);
  if (const double load =
          sizing.hosts * (kUrgentHostCores + for_bytes) + (needed + waking) / kUsableShare;
      load > cores_held_by_weight(machine, sizing.hosts)) {
    // Each side gets half of what is spare.
    const double cpus =
        std::max({std::ceil(back_end), cores_for_restarts(machine), (machine.cores - load) / 2});
    sizing.cpu_split = {.back_end = static_cast<std::uint32_t>(cpus),
                        .is_set_aside = restarts_back_end(scenario),
                        .holds_towers = planning + encoding < cpus / kBackEndProcesses};
  }
  if (overhead >= for_hosts.cores) {
    sizing.limit = fmt::format("{} hosts and the other nodes need {:.2f} cores, and have {:.2f}",
                               sizing.hosts, overhead, for_hosts.cores);
    return sizing;
  }
  // Hosts outrank the receivers, so a cohort may lose to them all their work of one beat.
  if (const double beat_s = to_seconds(kBeat) * hosts / for_hosts.cores;
      beat_s > kUsableShare * margin_s) {
    sizing.limit = fmt::format(
        "{} hosts may take every core for {:.1f} ms, and the deadline leaves a phone {:.0f} ms",
        sizing.hosts, beat_s * 1000, margin_s * 1000);
    sizing.remedy = "fewer hosts or " + wider_margin;
    return sizing;
  }
  const std::string hint = hint_at_fewer_receivers(scenario, sizing, most, costs.receiver.block,
                                                   kAdvisedShare * usable - needed);
  if (waking >= usable) {
    sizing.limit = fmt::format(
        "{:.0f} receivers need {:.2f} cores just to wake for each block, and have {:.2f}{}",
        receivers, waking, usable, hint);
    return sizing;
  }

  if (receivers > 1.0 * sizing.hosts * most) {
    sizing.limit = fmt::format("a host can restart only {} receivers within {} segments", most,
                               kSegmentsToResume);
    sizing.remedy = remedy_for_restarts(most);
    return sizing;
  }

  const double cores = std::clamp(usable - waking, 0.0, receivers * kUsableShare);
  sizing.phones_that_fit = std::min(cores / per_phone, 1e9);
  sizing.limit = fmt::format(
      "the phones need {:.2f} cores at {:.0f} µs a segment each, and {:.0f} receivers on this "
      "machine have {:.2f} to give",
      needed, to_seconds(costs.phone.cpu) * 1e6, receivers, cores);
  if (for_restarts > 0)
    sizing.limit +=
        fmt::format(", beside {:g} for the nodes that the scenario restarts", for_restarts);
  if (needed + waking > usable) sizing.limit += hint;
  return sizing;
}

void check_disk(const Scenario& scenario, const Path& out) {
  const double plans = scenario.segments + kTowers * plans_held_by_tower(scenario);
  const double needed = kStores * kStoreDiskBytes + plans * scenario.budget;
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
