// What the report asks of the planner.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "core/coding/plan.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline web {

// What the planner says of all of a run's segments. It is the same from start to end.
struct RunPredictions {
  // The Peaks of web/report/types.d.ts.
  nlohmann::ordered_json peaks;
  // For each group, its `headroom`. Empty if all segments are alike, since any plan then tells it.
  std::vector<nlohmann::ordered_json> groups;
};

// From the planner's stored hint, with no search. Nothing if the run has no hint of today's
// planner.
std::optional<RunPredictions> predict_run(const RunSettings& settings);

// For each group, how one plan would fare under other channels: the `headroom` and the `curve` of
// web/report/types.d.ts.
std::vector<nlohmann::ordered_json> predictions_json(const Scenario& scenario, const Plan& plan);

}  // namespace layercast::inline web
