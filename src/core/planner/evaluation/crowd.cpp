#include "core/planner/evaluation/crowd.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

constexpr std::size_t kMixes = 16;

double share_of_bytes(const LayerSizes& sizes, std::size_t layer) {
  return sizes[layer] / std::max(std::accumulate(sizes.begin(), sizes.end(), 0.0), 1.0);
}

}  // namespace

Crowd::Crowd(const Scenario& scenario, const UsedSlots& slots, std::size_t draws, std::uint64_t key)
    : slots_(&slots), places_(places_in(scenario, slots)), paths_(slots, mixes(), draws, ~key) {}

std::vector<Crowd::Place> Crowd::places_in(const Scenario& scenario, const UsedSlots& slots) {
  const std::size_t mixes = batches_for(slots, kMixes, 2);
  const std::size_t count = mixes * kLaneWords;
  const auto places_before = [&](std::uint32_t phone) {
    return static_cast<std::size_t>(std::llround(1.0 * phone * count / scenario.phones()));
  };
  std::vector<Place> places(count);
  for (const Group& group : scenario.groups) {
    const std::size_t begin = places_before(group.first_phone);
    const std::size_t end = places_before(group.first_phone + group.phones);
    // Neighbours go to different batches, so that each batch spans the crowd.
    for (std::size_t place = begin; place < end; ++place) {
      places[place % mixes * kLaneWords + place / mixes] = {&group,
                                                            (place - begin + 0.5) / (end - begin)};
    }
  }
  return places;
}

std::vector<PathMix> Crowd::mixes() const {
  std::vector<PathMix> mixes(places_.size() / kLaneWords);
  for (std::size_t place = 0; place < places_.size(); ++place) {
    mixes[place / kLaneWords].phones[place % kLaneWords] = {
        &places_[place].group->loss, places_[place].placement,
        std::fmod(place * std::numbers::phi, 1)};
  }
  return mixes;
}

std::vector<PathOutcomes> Crowd::outcomes(std::span<const PlacedLayer> layers) {
  std::vector<PathOutcomes> outcomes;
  for (const PlacedLayer& layer : layers)
    outcomes.emplace_back(paths(layer.allocation.mode), layer);
  return outcomes;
}

const std::vector<float>& Crowd::heard_share(std::uint8_t mode) {
  std::vector<float>& shares = heard_shares_[mode];
  if (!shares.empty()) return shares;
  std::vector<std::uint32_t> all_slots(slots_->size());
  std::iota(all_slots.begin(), all_slots.end(), 0);
  for (const PathBatch& batch : paths(mode)) {
    for (const std::int32_t heard : count_set(batch.heard, all_slots)) {
      shares.push_back(static_cast<float>(heard) / std::max(slots_->size(), 1U));
    }
  }
  return shares;
}

Worth Crowd::worth(std::span<const PlacedLayer> layers, const auto& of_layer) const {
  const std::size_t draws = paths_.batches() * kLaneWords / places_.size();
  Worth worth(layers.size());
  std::uint64_t sources = 0;
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    sources += layers[layer].allocation.source_packets;
    for (std::size_t word = 0; word < paths_.batches() * kLaneWords; ++word) {
      const Place& place = places_[word / kLaneWords / draws * kLaneWords + word % kLaneWords];
      const double unspoiled = 1 - any_of(place.group->loss.corrupt, sources);
      worth[layer].push_back(static_cast<float>(unspoiled * of_layer(place, layer)));
    }
  }
  return worth;
}

Worth Crowd::bitrate(const LayerSizes& sizes, std::span<const PlacedLayer> layers) const {
  return worth(layers, [&](const Place& /*place*/, std::size_t layer) {
    return share_of_bytes(sizes, layer);
  });
}

Worth Crowd::targets(const LayerSizes& sizes, std::span<const PlacedLayer> layers) const {
  constexpr double kForBitrate = 0.05;
  return worth(layers, [&](const Place& place, std::size_t layer) {
    const std::uint32_t target =
        place.placement < place.group->coverage ? place.group->target_layer : 0;
    const double promised = std::accumulate(sizes.begin(), sizes.begin() + target, 0.0);
    const double towards_target = layer < target && promised > 0 ? sizes[layer] / promised : 0;
    return kForBitrate * share_of_bytes(sizes, layer) + (1 - kForBitrate) * towards_target;
  });
}

double Crowd::delivered(const Worth& worth, std::span<const PathOutcomes> outcomes) {
  const std::size_t words = worth.front().size();
  std::array<float, kWordLanes> ones;
  ones.fill(1);
  double sum = 0;
  for (std::size_t word = 0; word < words; ++word) {
    std::array<float, kWordLanes> reach = ones;
    for (std::size_t layer = 0; layer < outcomes.size(); ++layer) {
      const float* const failure = &outcomes[layer].failure[word * kWordLanes];
      for (std::size_t lane = 0; lane < kWordLanes; ++lane) reach[lane] *= 1 - failure[lane];
      sum += worth[layer][word] * dot(reach, ones);
    }
  }
  return sum / static_cast<double>(words * kWordLanes);
}

}  // namespace layercast::inline planner
