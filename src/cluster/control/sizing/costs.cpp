#include "cluster/control/sizing/costs.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "cluster/control/sizing/dearest_segments.h"
#include "cluster/control/sizing/dearest_stretch.h"
#include "cluster/feed/timing.h"
#include "cluster/store/store_client.h"
#include "core/coding/encoder.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/run_settings.h"
#include "core/scenario/source.h"
#include "os/clock.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFewestSampledPhones = 64;
constexpr std::uint32_t kMostSampledPhones = 4000;
constexpr std::uint32_t kSampledPlans = 4;
constexpr Duration kLongestSampling = 200ms;

// Of a heavy crowd's extra head start. The rest is for stalls.
constexpr Duration kBacklogForPeaks = 500ms;

EncodedSegment encode(const Planner& planner, std::uint32_t segment) {
  const std::vector<Bytes> layers = read_layers(planner.scenario(), segment);
  return {planner.plan(1, segment, layers), layers};
}

// A pilot warms the caches, and tells how many phones there is time for.
Duration time_phones(const Planner& planner, std::uint32_t segment) {
  const Scenario& scenario = planner.scenario();
  const EncodedSegment encoded = encode(planner, segment);
  const PhoneWeights weights(scenario, encoded);
  const Duration pilot = time_segment(scenario, encoded, weights, {kFewestSampledPhones}).cpu;
  const std::uint32_t phones = std::clamp<std::int64_t>(
      kLongestSampling / std::max(pilot, Duration(1)), kFewestSampledPhones, kMostSampledPhones);
  return time_segment(scenario, encoded, weights, {phones}).cpu;
}

std::uint32_t dearest_of(const Planner& planner, const std::vector<std::uint32_t>& segments) {
  if (segments.size() == 1) return segments[0];
  std::pair<Duration, std::uint32_t> dearest;
  for (const std::uint32_t segment : segments)
    dearest = std::max(dearest, {time_phones(planner, segment), segment});
  return dearest.second;
}

std::uint32_t sampled_segment(const Scenario& scenario, std::uint64_t sample) {
  return (2 * sample + 1) * scenario.segments / 2 / kSampledPlans;
}

// The one that sends the most bytes.
std::uint32_t fullest_segment(const Planner& planner) {
  const PlannedRun& run = planner.memory().run();
  std::pair<std::uint64_t, std::uint32_t> fullest;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const SizeClass& alike = run.classes()[index];
    std::uint64_t bytes = 0;
    for (std::size_t layer = 0; layer < alike.sizes.size(); ++layer)
      bytes += run.split(index).sent[layer] ? alike.sizes[layer] : 0;
    fullest = std::max(fullest, {bytes, alike.segment});
  }
  return fullest.second;
}

Duration mean_encoding_cost(const Planner& planner, Range segments) {
  const auto samples = std::min<std::uint32_t>(kSampledPlans, segments.size());
  Duration total{};
  for (std::uint64_t sample = 0; sample < samples; ++sample) {
    const std::uint32_t segment = segments.begin + (2 * sample + 1) * segments.size() / 2 / samples;
    const std::vector<Bytes> layers = read_layers(planner.scenario(), segment);
    const Plan plan = planner.plan(1, segment, layers);
    const Duration before = process_cpu_time();
    const EncodedSegment encoded(plan, layers);
    total += process_cpu_time() - before;
  }
  return total / samples;
}

// The fullest stretch may shed layers, and so cost less than the others.
Duration measure_encoding_cost(const Planner& planner) {
  const Range all{0, planner.scenario().segments};
  const Range fullest = fullest_stretch(planner.scenario());
  const Duration usual = mean_encoding_cost(planner, all);
  return fullest == all ? usual : std::max(usual, mean_encoding_cost(planner, fullest));
}

// A tower plans the first few segments before air time, and each of the others anew.
Duration measure_planning_cost(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  if (scenario.segments <= scenario.plan_ahead + 1) return {};
  planner.plan(1, 0, read_layers(scenario, 0));
  const Duration before = process_cpu_time();
  for (std::uint64_t sample = 0; sample < kSampledPlans; ++sample) {
    const std::uint32_t segment = sampled_segment(scenario, sample);
    planner.plan(1, segment, read_layers(scenario, segment));
  }
  return (process_cpu_time() - before) / kSampledPlans;
}

}  // namespace

Range fullest_stretch(const Scenario& scenario) {
  const std::uint32_t length =
      std::clamp<std::int64_t>(kLead / scenario.times().frame_length(), 1, scenario.segments);
  std::vector<std::uint64_t> before{0};
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const LayerSizes sizes = layer_sizes(scenario, segment);
    before.push_back(std::accumulate(sizes.begin(), sizes.end(), before.back()));
  }
  std::pair<std::uint64_t, std::uint32_t> fullest;
  for (std::uint32_t first = 0; first + length <= scenario.segments; ++first)
    fullest = std::max(fullest, {before[first + length] - before[first], first});
  return {fullest.second, fullest.second + length};
}

std::size_t largest_stored_plan(const Planner& planner) {
  std::set<std::uint32_t> segments{fullest_segment(planner)};
  for (std::uint64_t sample = 0; sample < kSampledPlans; ++sample)
    segments.insert(sampled_segment(planner.scenario(), sample));
  std::size_t bytes = 0;
  for (const std::uint32_t segment : segments) {
    const Plan plan = planner.plan(1, segment, read_layers(planner.scenario(), segment));
    bytes = std::max(bytes, stored_size(plan));
  }
  return bytes;
}

Duration time_settings(const Scenario& scenario) {
  const auto once = [&] {
    const Duration before = process_cpu_time();
    parse_run_settings(serialize(RunSettings{.scenario = scenario}));
    return process_cpu_time() - before;
  };
  // Only a short timing can be much disturbed.
  const Duration first = once();
  return first < kLongestSampling ? std::min(first, once()) : first;
}

DearestPlans dearest_plans(const Planner& planner) {
  const auto plan = [&](std::uint32_t segment) {
    return planner.plan(1, segment, read_layers(planner.scenario(), segment));
  };
  const DearestSegments found = find_dearest_segments(planner);
  const std::uint32_t dearest = dearest_of(planner, found.for_the_crowd);
  const double backlog = 1.0 * kBacklogForPeaks / planner.scenario().times().frame_length();
  return {plan(dearest), plan(found.for_a_phone),
          pace_against(planner, dearest, found.costs, backlog)};
}

Costs measure_tower(const Planner& planner) {
  return {.planning = measure_planning_cost(planner), .encoding = measure_encoding_cost(planner)};
}

}  // namespace layercast::inline control
