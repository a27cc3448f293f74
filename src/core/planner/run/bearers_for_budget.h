// Spare slots may buy more in other modes than those of the smallest budget.
#pragma once

#include <functional>

#include "core/planner/planner.h"
#include "core/planner/run/fixed_bearers.h"

namespace layercast::inline planner {

// Plans the run just as if the user had given these modes.
using PlanOnBearers = std::function<Planner(const BearerModes& modes)>;

// The best by the planner's priorities, of `leanest` and a few rivals. The tables name the rivals,
// and their own certificates and predictions decide.
Planner on_bearers_for_budget(const Planner& leanest, const PlanOnBearers& plan_on);

}  // namespace layercast::inline planner
