// How many of a block's slots go on air while its segment is being filmed.
//
// Each layer would best have its packets evenly over all of the block's time. It has that share of
// them early, or as many as its supply of source packets allows. Any other number is valid too,
// since a slot that cannot be filled stays idle, and certificates judge what is sent.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// Where a search begins. Without fades, an early start gains nothing.
std::uint32_t most_early_slots(const Problem& problem);

// With the number that suits the policy's own plan. Nothing if it has about that number, if it has
// none, or if the scenario has settled it.
std::optional<Policy> with_fitting_early_slots(const Policy& policy);

}  // namespace layercast::inline planner
