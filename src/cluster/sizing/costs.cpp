#include "cluster/sizing/costs.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <tuple>

#include "cluster/sizing/dear_segments.h"
#include "cluster/store/store_client.h"
#include "core/coding/encoder.h"
#include "core/scenario/source.h"
#include "os/clock.h"

namespace layercast::inline sizing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFewestSampledPhones = 64;
// On each core, and enough for all to be at work together.
constexpr std::uint32_t kMostSampledPhones = 4000;
constexpr std::uint32_t kSampledPlans = 4;
// Of one trial, and of all the candidates' together.
constexpr Duration kLongestSampling = 200ms;

constexpr double kBusyShare = 0.4;

Plan plan_of(const Planner& planner, std::uint32_t segment) {
  return planner.plan(1, segment, read_layers(planner.scenario(), segment));
}

// What the bytes are makes no difference to the time.
EncodedSegment encode_zeros(Plan plan) {
  std::vector<Bytes> layers;
  for (const LayerContent& content : plan.contents) layers.emplace_back(content.bytes);
  plan.contents = contents_of(plan, layers);
  return {plan, layers};
}

// A pilot warms the caches, and tells how many phones there is time for.
PhoneCost time_phones(const Scenario& scenario, const Plan& plan, TrialSize size,
                      Duration longest) {
  const EncodedSegment encoded = encode_zeros(plan);
  const Duration pilot =
      time_segment(scenario, encoded, {kFewestSampledPhones, 1, size.phones_per_receiver}).cpu;
  size.phones = std::clamp<std::int64_t>(longest / std::max(pilot, Duration(1)),
                                         kFewestSampledPhones, kMostSampledPhones);
  return time_segment(scenario, encoded, size);
}

}  // namespace

Plan dearest_plan(const Planner& planner) {
  const std::set<std::uint32_t> candidates = candidates_for_dearest(planner);
  if (candidates.size() == 1) return plan_of(planner, *candidates.begin());
  Plan dearest;
  double most = -1;
  for (const std::uint32_t segment : candidates) {
    Plan plan = plan_of(planner, segment);
    const PhoneCost cost =
        time_phones(planner.scenario(), plan, {.phones_per_receiver = kMostSampledPhones},
                    kLongestSampling / std::ssize(candidates));
    if (cost.cores > most) std::tie(dearest, most) = std::pair(std::move(plan), cost.cores);
  }
  return dearest;
}

PhoneCost measure_busy_phone_cost(double cores, const Scenario& scenario, const Plan& dearest,
                                  std::uint32_t phones_per_receiver) {
  const TrialSize size{.threads = static_cast<std::uint32_t>(std::max(1.0, std::ceil(cores))),
                       .phones_per_receiver = std::max(1U, phones_per_receiver)};
  return time_phones(scenario, dearest, size, kLongestSampling);
}

// Cores share caches, and two may be threads of one, so a phone costs up to twice as much on a busy
// machine.
PhoneCost measure_phone_cost(const Machine& machine, const Scenario& scenario, const Plan& dearest,
                             std::uint32_t phones, std::uint32_t receivers) {
  const PhoneCost alone = measure_busy_phone_cost(1, scenario, dearest, phones / receivers);
  if (machine.cores <= 1 || !is_busy(machine.cores, 2.0 * phones * alone.cores)) return alone;
  return measure_busy_phone_cost(machine.cores, scenario, dearest, phones / receivers);
}

double measure_cores(const Machine& machine) {
  constexpr Duration kSpan = 500ms;
  const auto spin = [until = BootClock::now() + kSpan] {
    while (BootClock::now() < until) continue;
    return thread_cpu_time();
  };
  std::vector<std::future<Duration>> threads(std::ceil(machine.cores));
  for (std::future<Duration>& thread : threads) thread = std::async(std::launch::async, spin);
  Duration cpu{};
  for (std::future<Duration>& thread : threads) cpu += thread.get();
  return std::min(machine.cores, to_seconds(cpu) / to_seconds(kSpan));
}

// A tower plans the first few segments before air time, and each of the others anew.
Duration measure_planning_cost(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  if (scenario.segments <= scenario.plan_ahead + 1) return {};
  plan_of(planner, 0);
  const Duration before = process_cpu_time();
  for (std::uint64_t sample = 0; sample < kSampledPlans; ++sample)
    plan_of(planner, (2 * sample + 1) * scenario.segments / 2 / kSampledPlans);
  return (process_cpu_time() - before) / kSampledPlans;
}

std::size_t largest_stored_plan(const Planner& planner) {
  std::size_t bytes = 0;
  for (const std::uint32_t segment : candidates_for_dearest(planner))
    bytes = std::max(bytes, stored_size(plan_of(planner, segment)));
  return bytes;
}

bool is_busy(double cores, double cores_needed) { return cores_needed > cores * kBusyShare; }

}  // namespace layercast::inline sizing
