#pragma once

#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

// The policy at the least spread that, by the tables, reaches its aims as well as the widest does,
// and its bitrate nearly as well. It is the widest while peaks are shed or guarded.
Policy with_least_spread(const Policy& policy, const FixedSpread& fixed);

}  // namespace layercast::inline planner
