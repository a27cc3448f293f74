// The chance that at least one of several layers fails.
//
// Under fades the layers fail together, so the sum of their chances is far too high. With the
// layers in the order of their chances P, and u the share of a layer's failures in which no earlier
// one fails, the joint chance is the sum of u P. The paths only have to correct a guess of each u:
//
//   joint = sum of u P  +  mean over the paths of (any layer fails - sum of u [its control fails])
//
// That is unbiased whatever the guess, and has little variance if it is good. It also takes in what
// a code loses against its control. A layer with no exact P has u = 0.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/planner/channels/chain/recursion.h"
#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {

// One layer, for one phone.
struct LayerResult {
  const PlacedLayer* layer = nullptr;
  std::optional<double> exact;
  // Both are empty where `exact` says all: the layer fails independently, or next to never.
  std::span<const PathBatch> batches;
  PathOutcomes paths;

  bool is_sampled() const { return !batches.empty(); }
  // The weighted mean over the paths.
  double mean_of(std::span<const float> values) const;
};

class JointFailure {
 public:
  struct OnBatch {
    // What the batch says that the guess lacks.
    double correction = 0;
    // The mean weight of the paths that fail, or in a batch without any, that come nearest to it.
    double nearest_weight = 0;
  };

  // With no guess, for layers that are all sampled.
  JointFailure() = default;
  // Guesses each u from these paths.
  explicit JointFailure(std::span<const LayerResult> pilot);

  double guess() const { return either(unsampled_, guess_); }
  double least() const { return either(unsampled_, least_); }

  // Of the same layers, on any paths.
  OnBatch on_batch(std::span<const LayerResult> layers, std::size_t batch) const;

 private:
  std::vector<float> unique_;  // For each layer, u.
  double unsampled_ = 0;
  double guess_ = 0;
  double least_ = 0;
};

}  // namespace layercast::inline planner
