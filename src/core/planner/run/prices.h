// The one loop that settles prices, by the tables: it plans the strata of the run, and multiplies
// each price by a damped power of its failure over its aim.
#pragma once

#include <optional>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// What the tables expect of a policy.
struct Forecast {
  // The worst failure of a binding promise over its aim.
  double ratio = 0;
  double missed = 0;
};

// For Goal::kPromises, the prices at which that ratio is least. For Goal::kBitrate, those that miss
// the least bitrate at a ratio of 1, if there are any.
Forecast settle_prices(Policy& policy);

// Whether some prices reach the aims. It goes only as far as it takes to tell.
bool seems_enough(Policy policy);

// The policy for Goal::kPromises at the smallest budget that seems enough, with its prices settled.
// Nothing if no budget within the limits does.
std::optional<Policy> fewest_slots(Policy policy, std::uint32_t most = ~0U);

// The same prices in proportion, as a start for weighing them against the bitrate.
Policy for_bitrate(Policy lean);

}  // namespace layercast::inline planner
