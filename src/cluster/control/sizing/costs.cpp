#include "cluster/control/sizing/costs.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "cluster/store/store_client.h"
#include "core/coding/encoder.h"
#include "core/scenario/source.h"
#include "os/clock.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFewestSampledPhones = 64;
// On each core, and enough for all to be at work together.
constexpr std::uint32_t kMostSampledPhones = 4000;
constexpr std::size_t kSampledPlans = 4;
constexpr Duration kLongestSampling = 200ms;

constexpr double kBusyShare = 0.4;

// A pilot warms the caches, and tells how many phones there is time for.
PhoneCost time_phones(const Planner& planner, std::uint32_t segment, TrialSize size) {
  const Scenario& scenario = planner.scenario();
  const std::vector<Bytes> layers = read_layers(scenario, segment);
  const EncodedSegment encoded(planner.plan(1, segment, layers), layers);
  const Duration pilot =
      time_segment(scenario, encoded, {kFewestSampledPhones, 1, size.phones_per_receiver}).cpu;
  size.phones = std::clamp<std::int64_t>(kLongestSampling / std::max(pilot, Duration(1)),
                                         kFewestSampledPhones, kMostSampledPhones);
  return time_segment(scenario, encoded, size);
}

// Cores share caches, and two may be threads of one, so a phone costs more on a busy machine.
PhoneCost measure_phone_cost(const Machine& machine, const Planner& planner,
                             std::uint32_t receivers) {
  const std::uint32_t phones = planner.scenario().phones();
  TrialSize size{.phones_per_receiver = std::max(1U, phones / receivers)};
  PhoneCost alone;
  std::uint32_t dearest = 0;
  for (const std::uint32_t segment : candidates_for_dearest(planner.scenario())) {
    const PhoneCost cost = time_phones(planner, segment, size);
    if (cost.cores > alone.cores) std::tie(alone, dearest) = std::pair(cost, segment);
  }
  size.threads = std::ceil(machine.cores);
  return is_busy(machine, phones * alone.cores) ? time_phones(planner, dearest, size) : alone;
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
  for (std::size_t sample = 0; sample < samples; ++sample) {
    const std::uint32_t segment = segments[(2 * sample + 1) * segments.size() / (2 * samples)];
    planner.plan(1, segment, read_layers(scenario, segment));
  }
  // A tower has until the last of them goes on air.
  return (process_cpu_time() - before) / samples * segments.size() / segments.back();
}

}  // namespace

// Hashing goes with a layer's size, and solving with up to
// its square, over the layers up to some group's target or over all. A segment can also be so large
// that its upper layers are not sent, so one of the median size stands in for the rest.
std::set<std::uint32_t> candidates_for_dearest(const Scenario& scenario) {
  struct Largest {
    double load = -1;
    std::uint32_t segment = 0;
  };
  std::set<std::size_t> tops{layer_sizes(scenario, 0).size()};
  for (const Group& group : scenario.groups) tops.insert(group.target_layer);
  std::map<std::pair<std::size_t, int>, Largest> largest;
  std::vector<std::pair<double, std::uint32_t>> totals;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    double bytes = 0;
    double squares = 0;
    std::size_t layer = 0;
    for (const double size : layer_sizes(scenario, segment)) {
      bytes += size;
      squares += size * size;
      if (!tops.contains(++layer)) continue;
      for (const auto& [power, load] : {std::pair(1, bytes), std::pair(2, squares)}) {
        Largest& so_far = largest[{layer, power}];
        if (load > so_far.load) so_far = {load, segment};
      }
    }
    totals.emplace_back(bytes, segment);
  }
  const auto median = totals.begin() + std::ssize(totals) / 2;
  std::ranges::nth_element(totals, median);

  std::map<LayerSizes, std::uint32_t> by_sizes{
      {layer_sizes(scenario, median->second), median->second}};
  for (const auto& [measure, one] : largest) {
    by_sizes.emplace(layer_sizes(scenario, one.segment), one.segment);
  }
  std::set<std::uint32_t> segments;
  for (const auto& [sizes, segment] : by_sizes) segments.insert(segment);
  return segments;
}

std::size_t largest_stored_plan(const Planner& planner) {
  std::size_t bytes = 0;
  for (const std::uint32_t segment : candidates_for_dearest(planner.scenario())) {
    const Plan plan = planner.plan(1, segment, read_layers(planner.scenario(), segment));
    bytes = std::max(bytes, stored_size(plan));
  }
  return bytes;
}

Costs measure_costs(const Machine& machine, const Planner& planner, std::uint32_t receivers) {
  // First, because the planner remembers the sizes that it has planned.
  const Duration planning = measure_planning_cost(planner.scenario(), planner);
  return {.phone = measure_phone_cost(machine, planner, receivers),
          .planning = planning,
          .stored_plan = largest_stored_plan(planner)};
}

bool is_busy(const Machine& machine, double cores) { return cores > machine.cores * kBusyShare; }

}  // namespace layercast::inline control
