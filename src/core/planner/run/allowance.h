// What the first two priorities ask of each segment.
#pragma once

#include <vector>

#include "core/planner/search/lean_design.h"

namespace layercast::inline planner {

// For each group, how often its promise may fail in a segment. For the worst phone that is what
// `plan_for` leaves. With `protect = "group"` it is the mean at which the run's risk is accepted,
// but never less than that, so it takes no more slots than the worst phone would.
std::vector<double> allowed_failures(const Scenario& scenario, const FixedSpread& fixed);

// For each group, with the pattern that its failures have under the lean design. Empty for a
// group whose allowance already is a risk.
std::vector<RiskCurve> risk_curves(const Problem& problem, const LeanDesign& lean,
                                   std::span<const double> allowed);

}  // namespace layercast::inline planner
