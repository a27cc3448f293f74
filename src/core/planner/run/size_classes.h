// Covers a run's segments with a few sets of sizes. What is certified for larger layers holds for
// smaller ones in the same slots, so a budget that fits each class fits every segment.
#pragma once

#include <cstdint>
#include <vector>

#include "core/planner/search/design.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

struct SizeClass {
  bool holds(const LayerSizes& others) const;

  // For each layer, the largest of its segments'.
  LayerSizes sizes;
  // The one of them that needs most.
  std::uint32_t segment = 0;
};

// The dearest first, at the design's rates. The classes are split until the dearest is one segment
// and the mixed ones are clearly cheaper. Many layers that vary apart over thousands of segments
// would take too many classes for that, and then ask for a little more than any segment needs.
std::vector<SizeClass> size_classes(const Scenario& scenario, const Design& design);

// Sizes to learn a run's design on: the largest segment's, with no layer empty that another has.
LayerSizes reference_sizes(const Scenario& scenario);

// At most this many of the run's segments differ in size.
std::uint32_t different_segments(const Scenario& scenario);

}  // namespace layercast::inline planner
