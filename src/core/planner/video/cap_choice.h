// Chooses the cap of a video whose encoder obeys one. The rest of the planner sees only the sizes
// that it leaves, and certifies them like any others. So no promise rests on the cap's weights.
//
// A scenario gets no cap unless it is `capped`, some layer is promised, and some budget keeps the
// promises at the video's mean sizes.
#pragma once

#include <optional>

#include "core/planner/planner.h"

namespace layercast::inline planner {

// With the lowest cap that keeps `keep_bytes`, weighed anew. It is the same for every budget.
Scenario with_lowest_cap(Scenario scenario);

// With the highest cap whose run has a certificate and a low risk in the budget, to 0.25%, or else
// with the lowest. A cap that the scenario already has stays.
Scenario with_cap_chosen(Scenario scenario);

// Any sizes, cut to the run's cap if it has one, and further in steps of 1% until they have a
// certificate. Nothing if no such cut has one.
std::optional<LayerSizes> certified_cut(const Planner& planner, const LayerSizes& sizes);

}  // namespace layercast::inline planner
