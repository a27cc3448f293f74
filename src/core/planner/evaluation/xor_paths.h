// A layer with XOR rows on one batch of paths. No count tells whether it decodes, so paths are
// decoded for real, with no payload. Each batch has rows of its own, as each segment has.
//
// All 512 paths first peel side by side, which settles most. Of the others a few are drawn, the
// likelier the nearer they are to failing, and weighted back (Russian roulette).
#pragma once

#include <cstdint>
#include <span>

#include "core/coding/shortfall.h"
#include "core/planner/sampling/path_sampler.h"

namespace layercast::inline planner {

// It refers to the batch and the layer. A thread may hold one at a time.
class XorPaths {
 public:
  XorPaths(const PathBatch& batch, const PlacedLayer& layer);

  XorOutcome decode(std::size_t path) const;

  // `spare` is each path's packets heard less K. For those that have none too few, this sets
  // `failures` so that any weighted sum of them is unbiased. One of them may be far above 1.
  void sample_failures(std::span<const std::int32_t> spare, std::span<float> failures) const;

 private:
  // For each path, the source packets that peeling leaves unknown.
  PerLane<std::int32_t> left_by_peeling() const;

  const PathBatch& batch_;
  const PlacedLayer& layer_;
  std::uint32_t seed_;
};

}  // namespace layercast::inline planner
