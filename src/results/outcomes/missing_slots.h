// Whose doing it was that a host lacked slots.
#pragma once

#include <span>

#include "core/base/ranges.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// The batches are one segment's, and `sent` is its slots that a tower's record lists.
//
// 1. A host that says it was cut off is absent, if every slot was sent or reached some host.
// 2. Otherwise kFeed becomes kOffAir unless each of the host's missing slots is vouched for: it was
//    sent, or reached a host that did not lag. The feed cannot spread what comes at the last
//    moment.
void attribute_missing_slots(std::span<Batch> batches, const RangeSet& sent);

// The two steps that any such rule ends in.
void mark_off_air(Batch& batch);
void mark_cut_off(Batch& batch);

}  // namespace layercast::inline results
