// A group's risk over the run against how often its promise fails in one segment.
#pragma once

#include <vector>

#include "core/planner/probability/run_risk.h"

namespace layercast::inline planner {

// The search knows the pattern of failures only from another allocation, so it aims a little lower.
inline constexpr double kRiskAimedAt = 0.6 * kAcceptedRisk;

struct RiskCurve {
  // From `allowed` down, with the pattern of `failure` and its worst phone as the measure. It is
  // empty if the risk is of no account even at `allowed`.
  static RiskCurve measure(const Scenario& scenario, const Group& group,
                           const GroupFailure& failure, double allowed);

  bool empty() const { return log_failures.empty(); }
  // Straight between the points and beyond them.
  double log_risk_at(double log_failure) const;

  bool operator==(const RiskCurve&) const = default;

  // At least two points or none, by falling failure.
  std::vector<double> log_failures;
  std::vector<double> log_risks;
};

}  // namespace layercast::inline planner
