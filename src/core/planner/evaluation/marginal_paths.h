// The few paths, out of many, on which a cheaper code could lose a layer that dense rows deliver.
//
// A code that is worth having adds so few failures that a search's own paths show next to none. So
// many more are drawn, and a path is kept with a chance that falls with its spare packets. Its
// weight makes up for that chance (systematic resampling).
#pragma once

#include <span>
#include <vector>

#include "core/planner/evaluation/path_outcomes.h"

namespace layercast::inline planner {

// For each path: 1 if it lacks packets, and a little if it has few to spare, so that codes which
// lose no path can still be told apart.
PerLane<float> near_misses(const PathBatch& batch, const PlacedLayer& layer);

// With its packets' numbers for slots.
PlacedLayer by_packet(const LayerAllocation& layer);

// It keeps the layer's own slots alone.
class MarginalPaths {
 public:
  // `outcomes` are those of `dense` on `batches`, and `stakes` what each path loses with the layer.
  MarginalPaths(std::span<const PathBatch> batches, const PlacedLayer& dense,
                const PathOutcomes& outcomes, std::span<const float> stakes);

  // The mean stake that is lost if the same slots carry this code, placed by_packet().
  double harm(const PlacedLayer& coded) const;

 private:
  std::vector<PathBatch> kept_;
  double dense_harm_ = 0;
};

}  // namespace layercast::inline planner
