// What becomes of one layer on each of many paths.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/channels/loss_kind.h"
#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

// Sparse rows have no exact chance of being singular.
enum class SparseOdds { kBound, kLikely };

struct PathOutcomes {
  PathOutcomes() = default;
  PathOutcomes(std::span<const PathBatch> batches, const PlacedLayer& layer,
               SparseOdds sparse = SparseOdds::kBound);

  // The packets heard, less K. Below 0 the layer fails for certain.
  std::vector<std::int32_t> spare;
  // With the chance that the rows are singular.
  std::vector<float> failure;
  // The failure whose mean exact_failure() gives. Empty where that is `failure` itself.
  std::vector<float> ideal_failure;

  std::span<const float> control() const { return ideal_failure.empty() ? failure : ideal_failure; }
};

// Raises each path's chance of failure by that of one more layer.
void add_failures(const PathBatch& batch, const PlacedLayer& layer, PerLane<float>& fails,
                  SparseOdds sparse = SparseOdds::kBound);

}  // namespace layercast::inline planner
