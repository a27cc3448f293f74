// A host seals a batch a while after its turn. If a phone has missed, it saves a draft as the turn
// ends, so that no crash can excuse the miss. Its successor reports the drafts that it finds.
#pragma once

#include <vector>

#include "results/format/batch.h"

namespace layercast::inline results {

// Of one segment. A draft gives way to its batch. In any other, the present phones that were not
// done are kInDoubt: they may have had time left, or stood still without the host knowing yet.
void settle_drafts(std::vector<Batch>& batches);

}  // namespace layercast::inline results
