#pragma once

#include "core/base/ranges.h"
#include "os/clock.h"

namespace layercast::inline evidence {

// The slots of a block that came after it was needed, but before its end.
struct OverdueSlots {
  RangeSet slots;
  Duration came_by{};  // In run time.
};

}  // namespace layercast::inline evidence
