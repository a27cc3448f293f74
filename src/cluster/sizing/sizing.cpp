#include "cluster/sizing/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/layout/layout.h"
#include "cluster/receiver/lean_heap.h"
#include "core/base/error.h"
#include "core/coding/air.h"

namespace layercast::inline sizing {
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
// With a spread of this share of the deadline, little work is late.
constexpr double kRoomySpreadShare = 0.75;

// What the processes cost beside the phones, with room to spare: see docs/internals/scale.md.
constexpr double kFixedCores = 0.15;
constexpr double kHostSecondsPerByte = 6e-9;
constexpr double kReceiverSeconds = 300e-6;
constexpr double kFixedBytes = 300e6;
constexpr double kHostBytes = 10e6;
constexpr double kSegmentsHeldByHost = 16;
constexpr double kReceiverBytes = 0.45e6;
constexpr double kStoreDiskBytes = 130e6;  // etcd reserves two files for its log.
constexpr double kBytesPerOutcome = 0.2;   // In large batches, once compressed.

// etcd keeps 5,500 entries of its log in memory, and Go a quarter more as garbage.
constexpr double kPlansHeldByStore = 7000;

// A tower commits one plan at a time. The smallest took about 3 ms with the store on its machine.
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

std::uint32_t receivers_for_each(std::uint32_t hosts, std::uint32_t receivers) {
  return std::max(1U, receivers / hosts);
}

double bytes_per_segment(const Scenario& scenario) {
  return static_cast<double>(scenario.budget) * slot_stride(scenario.packet_bytes);
}

double cores_for_phones(const Scenario& scenario, const HostLoad& load) {
  const double seconds = (1 + load.children) * bytes_per_segment(scenario) * kHostSecondsPerByte +
                         load.receivers * kReceiverSeconds;
  const double others = seconds / to_seconds(scenario.times().frame_length());
  return std::clamp<double>(load.cores - others, 0, load.receivers) * kUsableShare;
}

}  // namespace

std::uint32_t phones_that_fit(const Scenario& scenario, const HostLoad& load) {
  return std::min(cores_for_phones(scenario, load) / load.phone.cores, 1e9);
}

std::uint32_t default_receivers(double cores, double cores_needed) {
  const double wanted = is_busy(cores, cores_needed)
                            ? cores * kReceiversPerBusyCore
                            : std::min(cores, std::ceil(cores_needed / kComfortableShare));
  return std::max(1.0, wanted);
}

std::string advice_on_late_work(const Scenario& scenario, const PhoneCost& phone) {
  const double mean = to_seconds(phone.cpu) / to_seconds(scenario.times().frame_length());
  const std::uint32_t spread = scenario.spread().ms;
  if (spread == 0 || phone.cores <= kLateWorkToMention * mean) return {};
  const std::uint32_t roomy = scenario.deadline_ms * kRoomySpreadShare;
  return fmt::format(
      " (much of their work falls in the {} ms that spread_ms = {} leaves of the deadline; with "
      "--set spread_ms={} more phones fit, but the plan may need more slots)",
      scenario.deadline_ms - spread, spread, spread > roomy ? roomy : spread / 2);
}

Sizing size_for(const Machine& machine, const Planner& planner, const ProcessChoice& choice) {
  const Scenario& scenario = planner.scenario();
  const std::uint32_t hosts = choice.hosts.value_or(default_hosts(scenario));
  const std::uint32_t receivers = hosts * choice.receivers_per_host.value_or(receivers_for_each(
                                              hosts, most_receivers(machine.cores)));
  const Plan dearest = dearest_plan(planner);
  Costs costs{measure_phone_cost(machine, scenario, dearest, scenario.phones(), receivers),
              measure_planning_cost(planner), largest_stored_plan(planner)};
  Sizing sizing = size_for(machine, scenario, costs, choice);
  std::uint32_t& fit = sizing.phones_that_fit;
  if (fit > 0 && fit < scenario.phones()) {
    // Fewer phones share the price of each look, so the crowd that is named is timed itself.
    costs.phone = measure_phone_cost(machine, scenario, dearest, fit, receivers);
    fit = std::min(fit, size_for(machine, scenario, costs, choice).phones_that_fit);
  }
  return sizing;
}

Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice) {
  const double segment_s = scenario.segment_ms / 1000.0;
  const double needed = scenario.phones() * costs.phone.cores;

  Sizing sizing{.hosts = choice.hosts.value_or(default_hosts(scenario))};
  sizing.receivers_per_host = choice.receivers_per_host.value_or(
      receivers_for_each(sizing.hosts, default_receivers(machine.cores, needed)));

  const std::uint32_t receivers = sizing.hosts * sizing.receivers_per_host;
  // A host holds the feed's lead twice: to relay it, and to release it.
  const double segments_ahead =
      2 * to_seconds(FeedSchedule(scenario).lead()) / to_seconds(scenario.times().frame_length());
  const double memory =
      kFixedBytes +
      receivers *
          (kReceiverBytes + LeanHeap::first_bytes(scenario, scenario.phones() / receivers)) +
      kStores * std::min(kPlansHeldByStore, 1.0 * kTowers * scenario.segments) * costs.stored_plan +
      kTowers * plans_held_by_tower(scenario) * scenario.budget +
      sizing.hosts *
          (kHostBytes + (kSegmentsHeldByHost + segments_ahead) * bytes_per_segment(scenario));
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

  // Each host's stream costs the machine what a child would.
  const HostLoad load{machine.cores - kFixedCores - kTowers * planning, costs.phone, receivers,
                      sizing.hosts - 1};
  sizing.phones_that_fit = phones_that_fit(scenario, load);
  sizing.limit = fmt::format(
      "the phones need {:.2f} cores at {:.0f} µs a segment each, and {} receivers on this "
      "machine have {:.2f} to give{}",
      needed, to_seconds(costs.phone.cpu) * 1e6, receivers, cores_for_phones(scenario, load),
      advice_on_late_work(scenario, costs.phone));
  return sizing;
}

void check_disk(const Scenario& scenario, const Path& out, bool is_local) {
  const double outcomes = kBytesPerOutcome * scenario.phones() * scenario.segments;
  const double own = outcomes + 1.0 * scenario.segments * scenario.budget;
  // The hosts' spools together hold one more copy of the outcomes.
  const double nodes = kStores * kStoreDiskBytes + (kCollectors + 1) * outcomes +
                       kTowers * plans_held_by_tower(scenario) * scenario.budget;
  const double needed = is_local ? own + nodes : own;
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

}  // namespace layercast::inline sizing
