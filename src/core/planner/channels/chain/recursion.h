// One layer's exact chance of failure, by recursion over the chains' states and the rank.
#pragma once

#include <optional>
#include <vector>

#include "core/planner/channels/phone_channel.h"
#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

// For the shuffled code it is exact under its law, and so a bound. For sparse rows it is that of an
// ideal code, which any K packets decode. Nothing for a trace or a drift. Nor for a large layer
// whose neighbouring slots share their fades: the recursion is slow there, and sampling does well.
std::optional<double> exact_failure(const PhoneChannel& channel, const UsedSlots& slots,
                                    const PlacedLayer& layer);

// For each count, the chance of hearing just so many of the slots, to four digits. Empty in the
// same cases, or with `however_slow` only for a trace or a drift.
std::vector<double> exact_counts(const PhoneChannel& channel, const UsedSlots& slots,
                                 bool however_slow = false);

}  // namespace layercast::inline planner
