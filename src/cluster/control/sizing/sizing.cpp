#include "cluster/control/sizing/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/layout/layout.h"
#include "core/base/error.h"
#include "core/coding/air.h"

namespace layercast::inline control {
namespace {

constexpr std::uint32_t kUsualHosts = 2;
// The share of a core's time that phones may fill. The rest is slack.
constexpr double kUsableShare = 0.8;
// Receivers are added, up to one for each core, until each works this share of its time at most.
constexpr double kComfortableShare = 0.2;
// With several receivers for each core, the kernel moves work to those that have finished.
constexpr double kReceiversPerBusyCore = 4;

// The spread is named once it makes the phones need this many times their mean.
constexpr double kLateWorkToMention = 1.2;

// What the processes cost beside the phones, with room to spare: see docs/scale.md.
constexpr double kFixedCores = 0.1;
constexpr double kHostSecondsPerByte = 6e-9;
constexpr double kReceiverSeconds = 300e-6;
// A host starts its receivers one after another, and all must resume within so many segments.
constexpr double kReceiverStartSeconds = 3.5e-3;
constexpr double kSegmentsToResume = 2;
constexpr double kFixedBytes = 300e6;
constexpr double kHostBytes = 10e6;
constexpr double kSegmentsHeldByHost = 16;
constexpr double kReceiverBytes = 0.6e6;
constexpr double kStoreDiskBytes = 130e6;  // etcd reserves two files for its log.

// etcd keeps 5,500 entries of its log in memory, and Go a quarter more as garbage.
constexpr double kPlansHeldByStore = 7000;

// The smallest commit took about 3 ms with the store on its machine. No shorter segment was tried.
constexpr std::uint32_t kQuickestCommitMs = 2;

// Enough for every host that a fault names.
std::uint32_t default_hosts(const Scenario& scenario) {
  constexpr std::string_view kPrefix = "host-";
  std::uint32_t hosts = std::min(kUsualHosts, scenario.phones());
  for (const Fault& fault : scenario.faults) {
    if (!fault.node.starts_with(kPrefix)) continue;
    std::uint32_t number = 0;
    std::from_chars(&fault.node[kPrefix.size()], &fault.node[fault.node.size()], number);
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
  const double wanted = is_busy(machine, cores)
                            ? std::floor(machine.cores * kReceiversPerBusyCore / hosts)
                            : std::min(std::floor(machine.cores / hosts),
                                       std::ceil(cores / kComfortableShare / hosts));
  return std::max(1.0, wanted);
}

}  // namespace

Sizing size_for(const Machine& machine, const Planner& planner, const ProcessChoice& choice) {
  const std::uint32_t hosts = choice.hosts.value_or(default_hosts(planner.scenario()));
  const std::uint32_t most_per_host =
      choice.receivers_per_host.value_or(default_receivers_per_host(machine, machine.cores, hosts));
  return size_for(machine, planner.scenario(),
                  measure_costs(machine, planner, hosts * most_per_host), choice);
}

Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice) {
  const double segment_s = scenario.segment_ms / 1000.0;
  const double per_phone = costs.phone.cores;
  const double needed = scenario.phones() * per_phone;

  Sizing sizing{.hosts = choice.hosts.value_or(default_hosts(scenario))};
  const auto most_to_restart = static_cast<std::uint32_t>(
      std::max(1.0, kSegmentsToResume * segment_s / kReceiverStartSeconds));
  sizing.receivers_per_host = choice.receivers_per_host.value_or(
      std::min(most_to_restart, default_receivers_per_host(machine, needed, sizing.hosts)));

  // None starts without a phone.
  const double receivers =
      std::min<double>(1.0 * sizing.hosts * sizing.receivers_per_host, scenario.phones());
  const double segment_bytes =
      static_cast<double>(scenario.budget) * slot_stride(scenario.packet_bytes);
  // A host holds the feed's lead twice: to relay it, and to release it.
  const double segments_ahead =
      2 * to_seconds(FeedSchedule(scenario).lead()) / to_seconds(scenario.times().frame_length());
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

  // All receivers wake at the block's end, and have only the rest of the deadline.
  const SegmentTimes times = scenario.times();
  const double left_s = std::min(segment_s, to_seconds(times.deadline(0) - times.block_end(0)));
  const double waking = receivers * kReceiverSeconds / left_s;
  const double overhead = kFixedCores + kTowers * (planning + encoding) + waking +
                          sizing.hosts * segment_bytes * kHostSecondsPerByte / segment_s;
  if (overhead >= machine.cores && waking > overhead / 2) {
    sizing.limit = fmt::format(
        "{:.0f} receivers need {:.2f} cores just to wake within {:.0f} ms of each block's end, and "
        "have {:.2f}",
        receivers, waking, left_s * 1000, std::max(0.0, machine.cores - overhead + waking));
    if (left_s < segment_s)
      sizing.remedy = "fewer receivers, a smaller spread_ms or a longer deadline_ms";
    return sizing;
  }

  if (receivers > 1.0 * sizing.hosts * most_to_restart) {
    sizing.limit = fmt::format("a host can restart only {} receivers within {} segments",
                               most_to_restart, kSegmentsToResume);
    sizing.remedy =
        fmt::format("--receivers-per-host {}, more hosts or longer segments", most_to_restart);
    return sizing;
  }

  const double cores = std::clamp(machine.cores - overhead, 0.0, receivers) * kUsableShare;
  sizing.phones_that_fit = std::min(cores / per_phone, 1e9);
  sizing.limit = fmt::format(
      "the phones need {:.2f} cores at {:.0f} µs a segment each, and {:.0f} receivers on this "
      "machine have {:.2f} to give",
      needed, to_seconds(costs.phone.cpu) * 1e6, receivers, cores);
  if (scenario.spread().ms > 0 &&
      per_phone > kLateWorkToMention * to_seconds(costs.phone.cpu) / segment_s) {
    sizing.limit += fmt::format(
        " (much of their work falls in the {} ms that spread_ms = {} leaves of the deadline)",
        scenario.deadline_ms - scenario.spread().ms, scenario.spread().ms);
  }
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
