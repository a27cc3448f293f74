// What the second priority, a low risk over the run, asks of each group.
#pragma once

#include <vector>

#include "core/planner/probability/run_risk.h"
#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// For `protect = "group"`: the mean failure at which each group's risk is accepted, but never less
// than `plan_for` leaves, so that it takes no more slots than the worst phone would. The pattern of
// the failures is that under the policy.
std::vector<double> allowed_by_risk(const Policy& policy);

// A policy for Goal::kPromises, with its aims lowered until the run's risk is accepted, or as far
// as its budget seems to allow.
class RiskAims {
 public:
  // The pattern of the failures is at first that under `smallest`.
  RiskAims(Policy policy, const Policy& smallest);

  const Policy& policy() const { return aiming_; }

  // A roomier plan, or one with less spread, has another pattern: more of its failures are shared.
  // If that leaves `chosen` a higher risk than was aimed at, this aims anew and returns true.
  bool learn_from(Policy chosen);

 private:
  void aim();

  Policy start_;
  Policy aiming_;
  // For each plan that was measured, by group. The aims hold under them all.
  std::vector<std::vector<GroupFailure>> patterns_;
  std::vector<double> shares_;
  double risk_ = 1;
};

}  // namespace layercast::inline planner
