#include "cluster/sizing/dear_segments.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <variant>

#include "core/phone/crowd_channel.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline sizing {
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

}  // namespace

// Hashing goes with a layer's size, and solving with up to its square, over the layers up to some
// group's target or over all. A layer that is shed costs nothing, so the largest segment need not
// be the dearest.
std::set<std::uint32_t> candidates_for_dearest(const Planner& planner) {
  struct Largest {
    double load = -1;
    std::uint32_t segment = 0;
  };
  const Scenario& scenario = planner.scenario();
  const std::map<LayerSizes, std::size_t> layers_sent = planner.memory().run().tops();
  std::set<std::size_t> tops{scenario.video.layers()};
  for (const Group& group : scenario.groups) tops.insert(group.target_layer);

  CrowdChannel channel(scenario);
  std::map<std::variant<std::pair<std::size_t, int>, Weather>, Largest> largest;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const auto nominate = [&](const auto& kind, double load) {
      Largest& so_far = largest[kind];
      if (load > so_far.load) so_far = {load, segment};
    };
    const LayerSizes sizes = layer_sizes(scenario, segment);
    const std::size_t sent = layers_sent.at(sizes);
    double bytes = 0;
    double squares = 0;
    for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
      const double size = layer < sent ? sizes[layer] : 0;
      bytes += size;
      squares += size * size;
      if (!tops.contains(layer + 1)) continue;
      nominate(std::pair(layer, 1), bytes);
      nominate(std::pair(layer, 2), squares);
    }
    nominate(weather_of(scenario, channel, segment), squares);
  }
  std::set<std::uint32_t> segments;
  for (const auto& [kind, one] : largest) segments.insert(one.segment);
  return segments;
}

}  // namespace layercast::inline sizing
