// What becomes of one layer on each of many paths.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/probability/placed_layer.h"
#include "core/planner/sampling/path_sampler.h"

namespace layercast::inline planner {

// Sparse rows have no exact chance of being singular. kPeeled is like kBound, but XOR rows then
// fail only where peeling shows that they must. That takes no decode, and is too low.
enum class SparseOdds { kBound, kLikely, kPeeled };

struct PathOutcomes {
  PathOutcomes() = default;
  PathOutcomes(std::span<const PathBatch> batches, const PlacedLayer& layer,
               SparseOdds sparse = SparseOdds::kBound);

  // Global rows heard, less the unknowns. Below 0 the layer fails for certain.
  std::vector<std::int32_t> spare;
  // With the chance that the rows are singular. For XOR rows it is only right on average.
  std::vector<float> failure;
  // The failure whose mean exact_odds() gives. Empty where that is `failure` itself.
  std::vector<float> ideal_failure;

  std::span<const float> control() const { return ideal_failure.empty() ? failure : ideal_failure; }
};

// Raises each path's chance of failure by that of one more layer.
void add_failures(const PathBatch& batch, const PlacedLayer& layer, PerLane<float>& fails,
                  SparseOdds sparse = SparseOdds::kBound);

}  // namespace layercast::inline planner
