// How far within their allowance the promises must stay, for a run's risk to be low.
#pragma once

#include <vector>

#include "core/planner/demand.h"
#include "core/planner/examiner.h"
#include "core/planner/risk.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Refers to the scenario and the demand.
class RiskAim {
 public:
  // Below the accepted risk, which is reported from other paths and is steep in the failure.
  static constexpr double kGoal = 0.7 * kAcceptedRisk;

  RiskAim(const Scenario& scenario, const Demand& demand);

  // Learns how the mean phone of each group fares beside its worst one, and how often many fail at
  // once. Returns false if keeping the promises leaves no risk to speak of.
  bool look_at(const Trial& trial);

  bool concerns(std::size_t promise) const;

  // Over all groups.
  double of(const Trial& trial) const;

  // For the goal, or else for the least risk that the budget affords by the model.
  PerPromise affordable_aim(const LocalModel& model, std::uint32_t budget);

  // For this risk over all groups. Never above the allowance.
  PerPromise aim_for(double risk) const;

 private:
  void reshare(const LocalModel& model);
  double risk_at(std::size_t index, double failure) const;

  const Scenario& scenario_;
  const Demand& demand_;
  // In multiples of the worst phone's failure, but for the share that a bad draw strikes.
  std::vector<GroupFailure> proportions_;
  std::vector<std::size_t> at_risk_;
  double affordable_ = kGoal;
  PerPromise claims_;  // To shares of the risk.
};

}  // namespace layercast::inline planner
