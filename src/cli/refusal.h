#pragma once

#include "core/planner/planner.h"
#include "core/scenario/load.h"

namespace layercast::inline cli {

// To be called before any packet. Returns true, having printed why, if the budget is too small
// and the user has not insisted on it. The command then ends with ExitStatus::kBudgetTooSmall.
// Otherwise it only notes any target that will be shed.
bool refuse_small_budget(const Planner& planner, const ScenarioRequest& request, bool json);

}  // namespace layercast::inline cli
