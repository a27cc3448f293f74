#include "cluster/control/sizing/weather.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "core/phone/crowd_channel.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline control {
namespace {

// What a block's phones suffer together, on top of their own losses. More loss makes a phone dearer
// until it gives a layer up, so the worst weather need not be the dearest.
struct Weather {
  // 0 up to a loss of 1%, and one more each time that it grows by half.
  int severity = 0;
  bool worsens = false;  // Losses near the block's end keep phones waiting for its last slots.
  bool flips_bits = false;

  auto operator<=>(const Weather&) const = default;
};

// The mean number of slots, from this one to the block's end, that a phone loses to the weather.
double slots_lost(const Scenario& scenario, CrowdChannel& channel, std::uint32_t first) {
  double lost = 0;
  for (std::size_t group = 0; group < scenario.groups.size(); ++group) {
    const CrowdChannel::Slots& faded = channel.shared_fades(group);
    for_each_word(first, scenario.budget, [&](std::size_t word, std::uint64_t mask) {
      lost += 1.0 * scenario.groups[group].phones * std::popcount(faded[word] & mask);
    });
  }
  for (const ChannelEvent& event : scenario.events) {
    Range struck = channel.slots_struck(event, event.groups.front());
    struck.begin = std::max<std::uint64_t>(struck.begin, first);
    if (struck.empty()) continue;
    for (const std::size_t group : event.groups)
      lost += mean_loss(event.loss, 0.5) * scenario.groups[group].phones * struck.size();
  }
  return lost / scenario.phones();
}

Weather weather_of(const Scenario& scenario, CrowdChannel& channel, std::uint32_t segment) {
  constexpr double kCalmLoss = 0.01;
  constexpr double kStep = 1.5;
  constexpr std::uint32_t kParts = 5;
  channel.tune(segment);
  const std::uint32_t slots = scenario.budget;
  Weather weather;
  const double lost = slots_lost(scenario, channel, 0);
  if (lost > kCalmLoss * slots) {
    weather.severity = std::ceil(std::log(lost / slots / kCalmLoss) / std::log(kStep));
    weather.worsens = slots_lost(scenario, channel, slots - slots / kParts) * kParts > lost;
  }
  for (const ChannelEvent& event : scenario.events) {
    weather.flips_bits |=
        event.loss.corrupt > 0 && !channel.slots_struck(event, event.groups.front()).empty();
  }
  return weather;
}

std::set<std::uint32_t> segments_to_look_at(const Scenario& scenario) {
  constexpr std::uint64_t kMostGroupBlocks = 20'000;
  const std::uint64_t step =
      divide_up(scenario.segments * scenario.groups.size(), kMostGroupBlocks);
  std::set<std::uint32_t> segments;
  for (std::uint64_t segment = 0; segment < scenario.segments; segment += step)
    segments.insert(segment);
  const double frame_s = to_seconds(scenario.times().frame_length());
  for (const ChannelEvent& event : scenario.events) {
    for (const double part : {0.0, 0.5, 1.0}) {
      segments.insert(
          std::clamp((event.at_s + part * event.for_s) / frame_s, 0.0, scenario.segments - 1.0));
    }
  }
  return segments;
}

}  // namespace

std::set<std::uint32_t> largest_in_each_weather(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const PlannedRun& run = planner.memory().run();
  std::map<LayerSizes, double> loads;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const LayerSizes& sizes = run.classes()[index].sizes;
    double& load = loads[sizes];
    for (std::size_t layer = 0; layer < sizes.size(); ++layer)
      load += run.split(index).sent[layer] ? std::pow(sizes[layer], 2) : 0;
  }

  CrowdChannel channel(scenario);
  std::map<Weather, std::pair<double, std::uint32_t>> largest;
  for (const std::uint32_t segment : segments_to_look_at(scenario)) {
    const std::pair one(loads[layer_sizes(scenario, segment)], segment);
    auto& so_far = largest.try_emplace(weather_of(scenario, channel, segment), one).first->second;
    if (one.first > so_far.first) so_far = one;
  }
  std::set<std::uint32_t> segments;
  for (const auto& [weather, one] : largest) segments.insert(one.second);
  return segments;
}

}  // namespace layercast::inline control
