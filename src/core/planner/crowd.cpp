#include "core/planner/crowd.h"

#include <algorithm>
#include <cmath>

#include "core/base/bytes.h"
#include "core/planner/chance.h"
#include "core/planner/demand.h"

namespace layercast::inline planner {
namespace {

constexpr std::uint32_t kMillion = 1'000'000;

// In steps so coarse that rounding a large crowd's groups to whole phones does not show.
std::uint32_t in_a_crowd_of_a_million(std::uint32_t phones, const Scenario& scenario) {
  constexpr std::uint32_t kStep = 1'000;
  const double share = 1.0 * phones / scenario.phones();
  return kStep * static_cast<std::uint32_t>(std::lround(share * kMillion / kStep));
}

}  // namespace

Crowd sample_crowd(const Scenario& scenario, Stream stream) {
  // Fewer paths at large budgets, where each costs more and chance matters less.
  constexpr std::uint32_t kSlotsInAll = 200'000;
  // More where one plan serves the whole run.
  const std::uint32_t blocks = std::clamp(kSlotsInAll / scenario.budget, 4U, 20U) *
                               (different_segments(scenario) == 1 ? 3 : 1);
  Crowd crowd;
  for (const Group& group : scenario.groups) {
    const double share = 1.0 * group.phones / scenario.phones();
    const std::size_t phones = std::max(in_a_crowd_of_a_million(group.phones, scenario), 1U);
    const Sample sample{.stream = stream,
                        .round = 1 + in_a_crowd_of_a_million(group.first_phone, scenario),
                        .blocks = static_cast<std::uint32_t>(divide_up(phones * blocks, kMillion))};
    for (std::uint32_t block = 0; block < sample.blocks; ++block) {
      crowd.push_back(draw_crowd(group.loss, scenario.timing(), sample, block));
      // Corruption takes the same toll of every allocation, so it is left out.
      crowd.back().weight.fill(share / static_cast<double>(sample.blocks * kLanes));
    }
  }
  return crowd;
}

PerLane<double> bytes_delivered(const PathBlock& paths, std::span<const PlacedLayer> layers,
                                const LayerSizes& sizes) {
  PerLane<double> passing = paths.weight;
  PerLane<double> bytes{};
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    const PerLane<double> failures =
        Leftover(layers[layer], paths).failures(layers[layer].allocation.code);
    for (std::size_t path = 0; path < kLanes; ++path) {
      passing[path] *= 1 - failures[path];
      bytes[path] += passing[path] * sizes[layer];
    }
  }
  return bytes;
}

BitrateYardstick::BitrateYardstick(const Crowd& crowd, const LayerSizes& sizes,
                                   const Allocation& standard)
    : crowd_(crowd), sizes_(sizes) {
  const std::vector<PlacedLayer> layers = place(standard);
  for (const PathBlock& paths : crowd) {
    standard_bytes_.push_back(bytes_delivered(paths, layers, sizes));
  }
}

Estimate BitrateYardstick::given_up(const Allocation& allocation) const {
  const std::vector<PlacedLayer> layers = place(allocation);
  double bytes = kLeastChance;
  double lost = 0;
  double squares = 0;
  for (std::size_t block = 0; block < crowd_.size(); ++block) {
    const PerLane<double>& before = standard_bytes_[block];
    const PerLane<double> after = bytes_delivered(crowd_[block], layers, sizes_);
    for (std::size_t path = 0; path < kLanes; ++path) {
      bytes += before[path];
      lost += before[path] - after[path];
      squares += (before[path] - after[path]) * (before[path] - after[path]);
    }
  }
  return {lost / bytes, std::sqrt(squares) / bytes};
}

}  // namespace layercast::inline planner
