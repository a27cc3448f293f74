#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline web {

// A SegmentPlan of web/report/types.d.ts: the plan's layers, and its schedule over the whole span
// of its block. Its size does not grow with the budget.
nlohmann::ordered_json plan_json(const Scenario& scenario, const Plan& plan);

}  // namespace layercast::inline web
