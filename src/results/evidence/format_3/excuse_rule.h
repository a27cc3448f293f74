// How 0.4.0 weighed excuses. The runs that it stored keep their verdicts by this rule.
#pragma once

#include <span>

#include "results/evidence/missing_slots.h"

namespace layercast::inline results {

// Weighs the excuses of one segment's batches. Returns the outcome on a host that was down.
//
// 1. A cut is proven by a collector that answered a tower, and not the host.
// 2. A host was away if it was down, paused, or provenly cut from everybody. It is absent if it
//    would otherwise have had the block: each slot reached some host, or else all hosts were away
//    and a tower sent it.
// 3. A host that was provenly cut off along with relays is absent if its slots are witnessed: each
//    reached a host that did not lag. The towers may have lost their link to every host.
// 4. On any other host that lacked slots, every phone is present, whatever else befell it. kFeed
//    becomes kOffAir unless each of those slots was sent or is witnessed.
Outcome apply_excuse_rule(std::span<Batch> batches, const TowersWord& towers, std::uint32_t budget);

}  // namespace layercast::inline results
