// The fields of one point of a sweep, as docs/json.md lists them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/planner/report/assessment.h"
#include "results/verdict/verdict.h"

namespace layercast::inline sweep {

nlohmann::ordered_json predictions_json(const Planner& planner, const Assessment& found);

// To a point that has its predictions.
void add_measurements(const Verdict& verdict, nlohmann::ordered_json& point);

}  // namespace layercast::inline sweep
