// The certifier: whether some layers fail rarely enough, by proof or with 99.9% confidence.
//
// Its phones and paths follow from the layers and their slots. So they are never the search's, each
// attempt has its own, and one allocation always gets the same answer.
#pragma once

#include <span>

#include "core/planner/evaluation/evaluator.h"
#include "core/planner/evaluation/phone_sets.h"

namespace layercast::inline planner {

// How many paths may go into telling a failure from a limit that it is near.
enum class Effort { kUsual, kThorough };

// For the worst of the phones that this one stands for. It stops as soon as the bound is within
// `limit`, or plainly never will be. With `tight` it goes on where a loose proof would have done.
Finding certify_worst(const UsedSlots& slots, const PhoneModel& phone,
                      std::span<const PlacedLayer> layers, double limit, Effort effort,
                      bool tight = false);

// The same for the weighted sum of the means over the phones that these stand for.
Finding certify_mean(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                     std::span<const PlacedLayer> layers, double limit, Effort effort);

}  // namespace layercast::inline planner
