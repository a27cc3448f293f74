// The policy for the scenario's own budget, by the planner's priorities.
#pragma once

#include <optional>

#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

// For a budget that is no smaller than the smallest, with dense rows and every slot for the
// promises. Nothing if it has no certificate all the same, as where its slots fall in step with a
// trace.
std::optional<CertifiedRun> promises_alone(const SmallestBudget& smallest, std::uint32_t budget);

// With the slots spent on the later priorities too, as far as that can be certified. It gives a run
// whenever the above does.
std::optional<CertifiedRun> best_bitrate(const SmallestBudget& smallest,
                                         std::optional<std::uint32_t> peak_budget,
                                         const FixedSpread& fixed, std::uint32_t budget);

// The scenario's own packets, spread evenly, with a certificate if they keep the promises.
std::pair<Policy, std::optional<CertifiedRun>> with_own_packets(const SmallestBudget& smallest,
                                                                const FixedSpread& fixed);

// For a segment that a run did not foresee, in the budget and slots of its policy.
std::optional<CertifiedRun> certified_for(const LayerSizes& sizes, const Policy& policy);

// For a budget that is too small: the promises without their margin if that fits. Otherwise the
// mean phone gets as much of the bytes up to its target as it can, and if that leaves some groups
// next to nothing anyway, the promises of the others are kept where they can be.
Policy best_effort(const SmallestBudget& smallest, std::uint32_t budget);

}  // namespace layercast::inline planner
