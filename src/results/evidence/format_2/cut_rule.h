// How 0.3.0 weighed a cut. The runs that it stored keep their verdicts by this rule.
#pragma once

#include <span>

#include "core/base/ranges.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// The batches are one segment's, and `sent` is its slots that a tower's record lists. A host that
// was cut from everybody is absent if each slot was sent or reached some host, and one that heard
// relays if its slots are witnessed. The absences that a host wrote itself stand.
void apply_cut_rule(std::span<Batch> batches, const RangeSet& sent, std::uint32_t budget);

}  // namespace layercast::inline results
