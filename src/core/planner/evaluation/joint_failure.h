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

#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/probability/recursion.h"

namespace layercast::inline planner {

// One layer, for one phone.
struct LayerResult {
  const PlacedLayer* layer = nullptr;
  std::optional<double> exact;
  // Both are empty where `exact` says all: the layer fails independently, or next to never.
  std::span<const PathBatch> batches;
  PathOutcomes paths;

  bool is_sampled() const { return !batches.empty(); }
  float weight(std::size_t path) const { return batches[path / kLanes].weight[path % kLanes]; }
  // The weighted mean over the paths.
  double mean_of(std::span<const float> values) const;
};

class JointFailure {
 public:
  // Guesses each u from these paths, and does not count them.
  explicit JointFailure(std::span<const LayerResult> pilot);

  // The same layers, on any paths.
  void add(std::span<const LayerResult> layers);

  bool is_exact() const { return terms_.empty(); }
  std::size_t batches() const { return batches_; }
  double mean() const;
  // The standard error, from how the batches differ.
  double error() const;
  // What one more failing path would add. It tells how much a sample with few failures can hide.
  double one_failure() const;

 private:
  struct Term {
    std::size_t layer = 0;
    double failure = 0;
    float unique = 0;  // u.
  };

  std::vector<Term> terms_;
  double unsampled_ = 0;
  double guess_ = 0;
  double least_ = 0;
  std::size_t batches_ = 0;
  double sum_ = 0;
  double sum_of_squares_ = 0;
  // Of the paths that fail, or in a batch without any, that come nearest to it.
  double nearest_weight_ = 0;
};

}  // namespace layercast::inline planner
