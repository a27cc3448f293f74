// A plain sample of all the scenario's phones, for what a plan delivers on the whole.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/sampling/path_set.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// For each layer and each word of the paths, what it is worth to get that layer and all below it.
// All of them together are worth at most 1 to the mean phone.
using Worth = std::vector<std::vector<float>>;

// Each word of its paths is one place in the crowd, at even steps through it. So the number of
// phones changes nothing unless it tips a step from one group to the next.
class Crowd {
 public:
  // It refers to the scenario and the slots. `draws` multiplies the paths.
  Crowd(const Scenario& scenario, const UsedSlots& slots, std::size_t draws = 1,
        std::uint64_t key = 0);

  std::span<const PathBatch> paths(std::uint8_t mode) { return paths_.in_mode(mode); }
  std::vector<PathOutcomes> outcomes(std::span<const PlacedLayer> layers);
  // For each path, the share of all slots that it hears in that mode.
  const std::vector<float>& heard_share(std::uint8_t mode);

  // Each layer's share of the bytes.
  Worth bitrate(const LayerSizes& sizes, std::span<const PlacedLayer> layers) const;
  // Mostly each layer's share of the bytes up to the phone's target, and a little its share of all.
  Worth targets(const LayerSizes& sizes, std::span<const PlacedLayer> layers) const;

  // The worth of what the mean phone gets.
  static double delivered(const Worth& worth, std::span<const PathOutcomes> outcomes);

 private:
  struct Place {
    const Group* group = nullptr;
    double placement = 0;
  };

  static std::vector<Place> places_in(const Scenario& scenario, const UsedSlots& slots);
  std::vector<PathMix> mixes() const;
  Worth worth(std::span<const PlacedLayer> layers, const auto& of_layer) const;

  const UsedSlots* slots_;
  std::vector<Place> places_;  // For each word of each mix.
  PathSet paths_;
  std::map<std::uint8_t, std::vector<float>> heard_shares_;
};

}  // namespace layercast::inline planner
