// A sample of all phones' channels at the scenario's budget, for choices that weigh the whole
// crowd: bitrate and decoding work.
#pragma once

#include <vector>

#include "planner/joint_odds.h"
#include "planner/seat.h"
#include "scenario/scenario.h"

namespace layercast {

// The paths' weights add up to 1 over all blocks.
using Crowd = std::vector<PathBlock>;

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

// The share of the crowd's bitrate under one allocation that it loses under another.
Estimate bitrate_given_up(const Crowd& crowd, const LayerSizes& sizes, const Allocation& from,
                          const Allocation& to);

}  // namespace layercast
