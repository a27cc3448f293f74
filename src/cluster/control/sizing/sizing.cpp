#include "cluster/control/sizing/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <deque>
#include <future>
#include <numbers>
#include <set>

#include "cluster/layout/layout.h"
#include "core/base/error.h"
#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/scenario/source.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kSampledPhones = 500;
// On each core, and enough for all to be at work together.
constexpr std::uint32_t kSampledPhonesWhenBusy = 4000;
constexpr std::size_t kSampledPlans = 4;
constexpr Duration kLongestSampling = 200ms;

// Two hosts are the fewest that can tell a host that was cut off from a silent tower.
constexpr std::uint32_t kUsualHosts = 2;
// The share of a core's time that phones may fill. The rest is slack.
constexpr double kUsableShare = 0.8;
// Receivers are added, up to one for each core, until each works this share of its time at most.
constexpr double kComfortableShare = 0.2;
// Past this share of a machine, one slow core could make its receiver late while others stood
// idle. With several receivers for each core, the kernel moves work to those that have finished.
constexpr double kBusyShare = 0.4;
constexpr double kReceiversPerBusyCore = 4;

// What the processes cost beside the phones, with room to spare: see docs/scale.md.
constexpr double kFixedCores = 0.1;
constexpr double kHostSecondsPerByte = 6e-9;
constexpr double kReceiverSecondsPerWake = 200e-6;
constexpr double kFixedBytes = 300e6;
constexpr double kHostBytes = 10e6;
constexpr double kSegmentsHeldByHost = 12;
constexpr double kReceiverBytes = 0.6e6;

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

double cores_per_phone(const Scenario& scenario, Duration phone_cost) {
  return to_seconds(phone_cost) * 1000 / std::min(scenario.segment_ms, scenario.deadline_ms);
}

bool is_busy(const Machine& machine, double cores) { return cores > machine.cores * kBusyShare; }

// For phones that need this many cores.
std::uint32_t default_receivers_per_host(const Machine& machine, double cores,
                                         std::uint32_t hosts) {
  const double wanted = is_busy(machine, cores)
                            ? std::floor(machine.cores * kReceiversPerBusyCore / hosts)
                            : std::min(std::floor(machine.cores / hosts),
                                       std::ceil(cores / kComfortableShare / hosts));
  return std::max(1.0, wanted);
}

// Plays about this many phones, or fewer if that takes long. Returns how many.
std::uint32_t play_sample(const Scenario& scenario, Phones& phones, std::uint32_t wanted) {
  const Instant end = BootClock::now() + kLongestSampling;
  std::vector<std::uint32_t> some(phones.batch_size(scenario.phones()));
  std::uint32_t count = 0;
  do {
    // Steps of the golden ratio cover the groups evenly, wherever the sampling stops.
    for (std::uint32_t& phone : some) {
      phone = std::fmod(count++ * std::numbers::phi, 1.0) * scenario.phones();
    }
    phones.play(some);
  } while (count < wanted && BootClock::now() < end);
  return count;
}

Duration time_phones(const Scenario& scenario, const SegmentAir& air, std::uint32_t threads,
                     std::uint32_t sample) {
  std::deque<Phones> players;
  while (players.size() < threads) players.emplace_back(scenario).tune(air);
  const auto time_samples = [&](std::uint32_t wanted) {
    const Duration before = process_cpu_time();
    std::vector<std::future<std::uint32_t>> others;
    for (std::size_t i = 1; i < threads; ++i) {
      others.push_back(std::async([&, i] { return play_sample(scenario, players[i], wanted); }));
    }
    std::uint32_t count = play_sample(scenario, players[0], wanted);
    for (std::future<std::uint32_t>& other : others) count += other.get();
    return (process_cpu_time() - before) / count;
  };
  time_samples(sample / 5);  // Warms the caches.
  return time_samples(sample);
}

// Cores share caches, and two may be threads of one, so a phone costs more on a busy machine.
Duration measure_phone_cost(const Machine& machine, const Scenario& scenario,
                            const Planner& planner) {
  const std::vector<Bytes> layers = read_layers(scenario, 0);
  const EncodedSegment segment(planner.plan(1, 0, layers), layers);
  const Duration alone = time_phones(scenario, segment.air(), 1, kSampledPhones);
  if (!is_busy(machine, scenario.phones() * cores_per_phone(scenario, alone))) return alone;
  return time_phones(scenario, segment.air(), std::ceil(machine.cores), kSampledPhonesWhenBusy);
}

// Those of a size that is new, and too late to be planned before air time.
std::vector<std::uint32_t> segments_planned_on_air(const Scenario& scenario) {
  std::vector<std::uint32_t> segments;
  std::set<LayerSizes> seen;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const bool is_new = seen.insert(layer_sizes(scenario, segment)).second;
    if (is_new && segment > scenario.plan_ahead) segments.push_back(segment);
  }
  return segments;
}

Duration measure_planning_cost(const Scenario& scenario, const Planner& planner) {
  const std::vector<std::uint32_t> segments = segments_planned_on_air(scenario);
  if (segments.empty()) return {};
  const std::size_t samples = std::min(segments.size(), kSampledPlans);
  const Duration before = process_cpu_time();
  for (const std::uint32_t segment : std::span(segments).first(samples)) {
    planner.plan(1, segment, read_layers(scenario, segment));
  }
  // A tower has until the last of them goes on air.
  return (process_cpu_time() - before) / samples * segments.size() / segments.back();
}

}  // namespace

Costs measure_costs(const Machine& machine, const Scenario& scenario, const Planner& planner) {
  return {.phone = measure_phone_cost(machine, scenario, planner),
          .planning = measure_planning_cost(scenario, planner)};
}

Sizing size_for(const Machine& machine, const Scenario& scenario, const Costs& costs,
                const ProcessChoice& choice) {
  const double segment_s = scenario.segment_ms / 1000.0;
  const double per_phone = cores_per_phone(scenario, costs.phone);
  const double needed = scenario.phones() * per_phone;

  Sizing sizing{.hosts = choice.hosts.value_or(default_hosts(scenario))};
  sizing.receivers_per_host =
      choice.receivers_per_host.value_or(default_receivers_per_host(machine, needed, sizing.hosts));

  const double receivers = static_cast<double>(sizing.hosts) * sizing.receivers_per_host;
  const double segment_bytes =
      static_cast<double>(scenario.budget) * slot_stride(scenario.packet_bytes);
  const double memory = kFixedBytes + receivers * kReceiverBytes +
                        sizing.hosts * (kHostBytes + kSegmentsHeldByHost * segment_bytes);
  if (memory > static_cast<double>(machine.free_memory)) {
    sizing.limit =
        fmt::format("the processes need about {:.1f} GB of memory, and {:.1f} GB is free",
                    memory / 1e9, static_cast<double>(machine.free_memory) / 1e9);
    return sizing;
  }

  const double planning = to_seconds(costs.planning) / segment_s;
  if (const double spare = std::min(1.0, machine.cores / kTowers); planning > spare) {
    sizing.limit = fmt::format("each tower needs {:.2f} cores to plan in time, and can use {:.2f}",
                               planning, spare);
    sizing.remedy = "longer segments, fewer groups or a larger plan_ahead";
    return sizing;
  }

  const double overhead =
      kFixedCores + kTowers * planning +
      (sizing.hosts * segment_bytes * kHostSecondsPerByte + receivers * kReceiverSecondsPerWake) /
          segment_s;
  const double cores = std::clamp(machine.cores - overhead, 0.0, receivers) * kUsableShare;
  sizing.phones_that_fit = std::min(cores / per_phone, 1e9);
  sizing.limit = fmt::format(
      "the phones need {:.2f} cores at {:.0f} µs a segment each, and {:.0f} receivers on this "
      "machine have {:.2f} to give",
      needed, to_seconds(costs.phone) * 1e6, receivers, cores);
  return sizing;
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
