#include "core/planner/untuned_scenario.h"

#include <cmath>
#include <string>

#include "core/base/portable_math.h"
#include "core/base/random.h"

namespace layercast {
namespace {

// Uniform in the logarithm.
double between(Random& random, double low, double high) {
  return low * portable_exp(random.uniform() * portable_log(high / low));
}

// Groups with low targets sit in worse seats, as they would in a venue.
LossModel some_channel(Random& random, double segment_ms, double worst_loss) {
  const LossRange loss{random.below(3) == 0 ? worst_loss : worst_loss * random.uniform(),
                       worst_loss};
  switch (random.below(8)) {
    case 0:
      return {IndependentLoss{loss}};
    case 1:
      return {SlotBursts{loss, between(random, 2, 30)}};
    case 2:
      return {GilbertElliott{.p = between(random, 0.002, 0.03),
                             .r = between(random, 0.05, 0.5),
                             .loss_good = 0.05 * random.uniform(),
                             .loss_bad = between(random, 0.5, 1)}};
    default:
      return {TimedBursts{loss, segment_ms * between(random, 0.002, 0.16)}};
  }
}

}  // namespace

Scenario untuned_scenario(std::uint64_t seed, std::uint32_t most_packets) {
  Random random(Stream::kLayerSizes, {seed, most_packets});
  Scenario scenario{.name = "untuned " + std::to_string(seed),
                    .segments = 10'000,
                    .segment_ms = static_cast<std::uint32_t>(between(random, 50, 4000)),
                    .packet_bytes = 100,
                    .coding{.scheme = Scheme::kSystematic}};
  const std::uint32_t layers = 1 + random.below(8);
  const double fewest_packets = between(random, 1, most_packets);
  LayerSizes& sizes = scenario.video.sizes.emplace_back();
  for (std::uint32_t layer = 0; layer < layers; ++layer) {
    sizes.push_back(scenario.packet_bytes *
                    std::lround(between(random, fewest_packets, most_packets)));
  }

  const auto groups = static_cast<std::uint32_t>(between(random, 1, 17));
  std::uint32_t phones = 0;
  for (std::uint32_t index = 0; index < groups; ++index) {
    const std::uint32_t target = index == 0 ? layers : random.below(layers + 1);
    const double loss =
        between(random, 0.02, 0.2) + 0.3 * random.uniform() * (layers - target) / layers;
    scenario.groups.push_back({.name = "group-" + std::to_string(index),
                               .first_phone = phones,
                               .phones = static_cast<std::uint32_t>(between(random, 5, 20'000)),
                               .target_layer = target,
                               .loss = some_channel(random, scenario.segment_ms, loss)});
    phones = scenario.phones();
  }
  return scenario;
}

}  // namespace layercast
