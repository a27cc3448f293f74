// What the report asks of the planner.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline web {

// For each group, how the plan would fare under other channels: the `headroom` and the `curve` of
// web/report/types.d.ts.
std::vector<nlohmann::ordered_json> predictions_json(const Scenario& scenario, const Plan& plan);

}  // namespace layercast::inline web
