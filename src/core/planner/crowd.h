// A sample of all phones' channels at the scenario's budget, for choices that weigh the whole
// crowd: bitrate and decoding work.
#pragma once

#include <vector>

#include "core/planner/joint_odds.h"
#include "core/planner/seat.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// The paths' weights add up to 1 over all blocks.
using Crowd = std::vector<PathBlock>;

// The paths depend on the groups' shares of the crowd, and not on its size.
Crowd sample_crowd(const Scenario& scenario, Stream stream = Stream::kPlanSearch);

// A search fits its choice to the chance features of its sample, so another one judges the choice.
struct Crowds {
  explicit Crowds(const Scenario& scenario)
      : seen(sample_crowd(scenario)), unseen(sample_crowd(scenario, Stream::kPlanCertificate)) {}

  Crowd seen;
  Crowd unseen;
};

// For each path, its weight times the bytes that it gets.
PerLane<double> bytes_delivered(const PathBlock& paths, std::span<const PlacedLayer> layers,
                                const LayerSizes& sizes);

// Sets other allocations against one, path by path. Refers to the crowd and the sizes.
class BitrateYardstick {
 public:
  BitrateYardstick(const Crowd& crowd, const LayerSizes& sizes, const Allocation& standard);

  // The share of the crowd's bitrate under the standard that it loses under this allocation.
  Estimate given_up(const Allocation& allocation) const;

 private:
  const Crowd& crowd_;
  const LayerSizes& sizes_;
  std::vector<PerLane<double>> standard_bytes_;  // For each block.
};

}  // namespace layercast::inline planner
