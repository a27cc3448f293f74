// A layer with XOR rows on one batch of paths. No count tells whether it decodes, so paths are
// decoded for real, with no payload. Each batch has rows of its own, as each segment has.
//
// All 512 paths first peel side by side. What is left bounds each path's shortfall: at most the
// unknowns, and at least those in no row heard, or those beyond the rows in play. That settles most
// paths, and finds most failures. Of the others some are drawn and decoded, and weighted back
// (Russian roulette). None is drawn so rarely that it could count for more than kHeaviestPath.
#pragma once

#include <cstdint>
#include <span>

#include "core/coding/shortfall.h"
#include "core/planner/sampling/path_sampler.h"

namespace layercast::inline planner {

// Rows can fail on a path with many packets to spare, so a failure that a sample has not met may
// count for this many paths. It is also the highest weight that a path can have.
inline constexpr double kHeaviestPath = kLaneWords;

bool has_xor_rows(std::span<const PlacedLayer> layers);

// It refers to the batch and the layer. A thread may hold one at a time.
class XorPaths {
 public:
  XorPaths(const PathBatch& batch, const PlacedLayer& layer);

  XorOutcome decode(std::size_t path) const;

  // `spare` is each path's packets heard less K. For those that have none too few, this sets
  // `failures` so that any weighted sum of them is unbiased. One of them may be far above 1.
  // Without `decodes`, it sets only the least that peeling shows.
  void sample_failures(std::span<const std::int32_t> spare, std::span<float> failures,
                       bool decodes = true) const;

 private:
  const PathBatch& batch_;
  const PlacedLayer& layer_;
  std::uint32_t seed_;
};

}  // namespace layercast::inline planner
