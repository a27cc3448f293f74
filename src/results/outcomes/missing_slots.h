// Whose doing it was that a host lacked slots.
#pragma once

#include <span>

#include "core/base/ranges.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// The batches are one segment's, and `sent` is its slots that a tower's record lists. A slot is
// vouched for if it is among those, or if a host that did not lag had it.
//
//   a host's missing slots    the host says      its outcomes
//   not all vouched for       anything           kFeed becomes kOffAir
//   all vouched for           it was cut off     all are absent, as kCutOff
//   all vouched for           nothing            stay as they are
void attribute_missing_slots(std::span<Batch> batches, const RangeSet& sent);

// The two steps that any such rule ends in.
void mark_off_air(Batch& batch);
void mark_cut_off(Batch& batch);

}  // namespace layercast::inline results
