// What the second priority, a low risk over the run, asks of each group.
#pragma once

#include <vector>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// For `protect = "group"`: the mean failure at which each group's risk is accepted, but never less
// than `plan_for` leaves, so that it takes no more slots than the worst phone would. The pattern of
// the failures is that under the policy.
std::vector<double> allowed_by_risk(const Policy& policy);

// A policy for Goal::kPromises, with its aims lowered until the run's risk is accepted, or as far
// as its budget seems to allow. The pattern of the failures is that under `smallest`.
Policy with_low_risk(Policy policy, const Policy& smallest);

}  // namespace layercast::inline planner
