// Near the ends of a cut, one segment's evidence cannot tell it from a failed feed. The segments
// around it show whether the feed had failed.
#pragma once

#include <functional>
#include <span>

#include "results/evidence/missing_slots.h"

namespace layercast::inline results {

// Of one segment's batches, these are left partly away, with no claim:
//
// - one that lost witnessed slots between a cut and its next bundle;
// - one whose claim presumes that a failed feed was whole again, if no batch bears that out;
// - one that claims a zone's cut, near a segment that refutes such a claim.
void doubt_edges_of_cuts(const RunSettings& settings, std::span<Batch> batches,
                         const std::function<TowersWord(std::uint32_t segment)>& towers);

}  // namespace layercast::inline results
