// A run as one promise meets it: weighted cases, each with the layers that must all decode. A run
// whose sizes never change has one. A certificate needs to know nothing else of it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

struct NeededLayers {
  std::span<const PlacedLayer> layers;
  std::shared_ptr<const void> owner;
};

// Several threads may use it at once.
struct Cases {
  std::size_t size() const { return weights.size(); }

  const UsedSlots& slots;
  // It differs between runs that are sent differently, and all fresh paths follow from it.
  std::uint64_t key = 0;
  // The share of the run's outcomes that hang on each: those that are neither shed nor corrupted.
  std::vector<double> weights;
  std::function<NeededLayers(std::size_t index)> needed;
  // About so many, with alike ones in a row. Their weights are those above on average. With more
  // picks than cases, each case has one.
  std::function<std::vector<Pick>(std::size_t count, std::uint64_t key)> picks;
  // The segments of each case. Empty where their order is unknown or makes no difference.
  std::span<const std::vector<std::uint32_t>> segments;
  // Unless 0, the cases are only a part of a run, in which a phone may meet all that is bad in a
  // pass of its trace. The worst start's failure within that part then counts, times this.
  double start_weight = 0;
  // Whether other plans in the same slots have this key too.
  bool shares_paths = false;
};

}  // namespace layercast::inline planner
