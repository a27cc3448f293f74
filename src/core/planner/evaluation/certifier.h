// The certifier: whether some layers fail rarely enough, by proof or with 99.9% confidence.
//
// Its paths follow from the layers and their slots. So they are never the search's, each attempt
// has its own, and one allocation always gets the same answer.
#pragma once

#include <span>

#include "core/planner/evaluation/evaluator.h"
#include "core/planner/evaluation/phone_sets.h"

namespace layercast::inline planner {

struct Finding {
  double estimate = 0;
  double bound = 0;
  Certainty certainty = Certainty::kExact;
};

// How many paths may go into telling a failure from a limit that it is near.
enum class Effort { kUsual, kThorough };

// For the weighted sum of the phones' failures. It stops as soon as the bound is within `limit`, or
// plainly never will be. With `tight` it samples at least once where a proof would have done.
Finding certify(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                std::span<const PlacedLayer> layers, double limit, Effort effort,
                bool tight = false);

}  // namespace layercast::inline planner
