#pragma once

#include "base/ranges.h"

namespace layercast {

namespace wire {
class StoredRanges;
}

wire::StoredRanges to_stored(const RangeSet& set);

// Throws BadInput if the ranges run past the largest number.
RangeSet from_stored(const wire::StoredRanges& stored);

}  // namespace layercast
