#pragma once

#include "os/clock.h"

namespace layercast::inline results {

// How long before its air time a tower sends a slot.
inline constexpr Duration kLead = std::chrono::seconds(2);

}  // namespace layercast::inline results
