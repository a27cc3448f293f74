// Checks what the planner claims of a scenario against itself and against phones that really
// decode.
#pragma once

#include <string>
#include <vector>

#include "core/scenario/scenario.h"

namespace layercast {

// A slow scenario's two halves can be audited side by side.
enum class AuditedBudgets { kAll, kAccepted, kRefused };

// What is wrong at its smallest budget and around it. Nothing if all is well.
std::vector<std::string> audit(Scenario scenario, AuditedBudgets budgets = AuditedBudgets::kAll);

// Only its predictions and bounds at the smallest budget, if any is enough.
std::vector<std::string> audit_bounds(Scenario scenario);

// On many more outcomes, with so many times the smallest budget: its bound, its prediction, its
// headroom of loss and its bitrate at other losses. It has one group, of phones that are all alike
// under `burst_ms`.
std::vector<std::string> audit_closely(Scenario scenario, double times_smallest);

// Whether about as many runs break as its risk says. It has one group.
std::vector<std::string> audit_risk(const Scenario& given);

}  // namespace layercast
