// Whose doing it was that a host lacked slots.
#pragma once

#include <span>

#include "core/base/ranges.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// The batches are one segment's, and `sent` is its slots that a tower's record lists.
//
// A slot is witnessed if it reached a host that did not lag. The feed cannot spread what comes at
// the last moment.
//
// 1. A host that was cut off and alone is absent, if every slot was sent or reached some host.
// 2. One that was cut off along with other relays is absent, if its missing slots are witnessed.
//    That they were sent is not enough: the towers may have lost their link to every host.
// 3. Otherwise kFeed becomes kOffAir unless each of its missing slots was sent or is witnessed.
void attribute_missing_slots(std::span<Batch> batches, const RangeSet& sent);

// The two steps that any such rule ends in.
void mark_off_air(Batch& batch);
void mark_cut_off(Batch& batch);

}  // namespace layercast::inline results
