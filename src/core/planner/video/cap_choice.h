// Chooses a plan's cap. Where the encoder obeys it, the rest of the planner sees only the sizes
// that it leaves, and certifies them like any others. So no promise rests on the cap itself.
#pragma once

#include <memory>
#include <optional>

#include "core/planner/planner.h"

namespace layercast::inline planner {

// With the lowest cap that keeps `keep_bytes`, weighed anew. It is the same for every budget. A
// scenario gets none unless it is `capped`, some layer is promised, and none is hopeless.
Scenario with_lowest_cap(Scenario scenario);

// A planner's work, for a `capped` video under the cap of its budget. That is lower where the run's
// certificate or risk asks for it, and never below the lowest. A cap that the scenario has stays.
std::shared_ptr<Planner::Memory> memory_under_cap(const Scenario& scenario,
                                                  const Progress& progress);

// The cap that cuts the video, or else the one for this plan's slots and spread. Nothing if no
// layer is promised, if no video fits, or if the packets are the scenario's own.
std::optional<Cap> cap_of(const Planner& planner);

// Any sizes, cut in steps of 1% until they have a certificate. Nothing if no such cut has one.
std::optional<LayerSizes> certified_cut(const Planner& planner, const LayerSizes& sizes);

}  // namespace layercast::inline planner
