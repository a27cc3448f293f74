// What becomes of one layer on each path of a batch.
#pragma once

#include <cstdint>

#include "core/planner/probability/placed_layer.h"
#include "core/planner/sampling/path_sampler.h"

namespace layercast::inline planner {

// Sparse rows have no exact chance of being singular.
enum class SparseOdds { kBound, kLikely };

// How the odds of rows are found where no formula gives them.
struct RowOdds {
  SparseOdds sparse = SparseOdds::kBound;
  // What XOR rows lose beyond an ideal code is a small part of a failure, and dear to find. So only
  // one batch in so many is looked at, and counts for the rest.
  std::uint32_t xor_one_in = 6;
};

struct PathOutcomes {
  PathOutcomes(const PathBatch& batch, const PlacedLayer& layer, RowOdds odds = {});

  // The packets heard less K. Below 0 the layer fails for certain.
  PerLane<std::int32_t> spare;
  // With the chance that the rows are singular. For XOR rows it is only right on average.
  PerLane<float> failure{};
  // The failure whose mean exact_failure() gives.
  PerLane<float> control;
  // On average, the weight with which a failure of XOR rows would count.
  double decoded_weight = 0;
};

// Raises each path's chance of failure by that of one more layer. Returns its `decoded_weight`.
double add_failures(const PathBatch& batch, const PlacedLayer& layer, PerLane<float>& fails,
                    RowOdds odds = {});

}  // namespace layercast::inline planner
