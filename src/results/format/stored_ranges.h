#pragma once

#include "core/base/ranges.h"

namespace layercast::wire {
class StoredRanges;
}

namespace layercast::inline results {

wire::StoredRanges to_stored(const RangeSet& set);

// Throws BadInput if the ranges run past the largest number.
RangeSet from_stored(const wire::StoredRanges& stored);

}  // namespace layercast::inline results
