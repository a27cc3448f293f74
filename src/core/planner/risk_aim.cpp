#include "core/planner/risk_aim.h"

#include <algorithm>
#include <cmath>

#include "core/planner/bisection.h"
#include "core/planner/chance.h"
#include "core/planner/prediction.h"

namespace layercast::inline planner {

RiskAim::RiskAim(const Scenario& scenario, const Demand& demand)
    : scenario_(scenario),
      demand_(demand),
      proportions_(demand.promises.size()),
      claims_(demand.promises.size(), 1) {}

bool RiskAim::look_at(const Trial& trial) {
  const double negligible = kAcceptedRisk / 10 / static_cast<double>(proportions_.size());
  at_risk_.clear();
  for (std::size_t index = 0; index < proportions_.size(); ++index) {
    const Promise& promise = demand_.promises[index];
    const double worst = std::max(trial.failures[index].failure, kLeastChance);
    GroupFailure& proportions = proportions_[index];
    proportions = {1, 1, bad_draw_for(scenario_.groups[promise.group], trial.allocation.layers)};
    proportions.together.chance /= worst;
    if (risk_at(index, promise.allowed) <= negligible) continue;
    at_risk_.push_back(index);

    LossModel uncorrupted = *promise.loss;
    uncorrupted.corrupt = 0;
    if (const LossRange range = loss_range(uncorrupted); range.best == range.worst) continue;
    const std::vector<PlacedLayer> layers = place(trial.allocation);
    const Reach mean = reach_over(scenario_, uncorrupted, 0, promise.placement,
                                  std::span(layers).first(promise.end));
    if (worst > kLeastChance) proportions.mean = std::min(1.0, (1 - mean.chance.back()) / worst);
  }
  return !at_risk_.empty();
}

bool RiskAim::concerns(std::size_t promise) const {
  return std::ranges::find(at_risk_, promise) != at_risk_.end();
}

double RiskAim::of(const Trial& trial) const {
  double risk = 0;
  for (const std::size_t promise : at_risk_) {
    risk += risk_at(promise, trial.failures[promise].failure);
  }
  return risk;
}

PerPromise RiskAim::affordable_aim(const LocalModel& model, std::uint32_t budget) {
  constexpr int kReshares = 4;
  constexpr int kHalvings = 8;
  const auto find_affordable = [&] {
    // The risks of several groups may add up to more than 1.
    const double most = std::max<double>(at_risk_.size(), 1);
    affordable_ = most / largest_for_which(1, most / kGoal, kHalvings, [&](double safety) {
                    return model.cheapest(aim_for(most / safety)).total <= budget;
                  });
  };
  find_affordable();
  for (int round = 0; round < kReshares; ++round) reshare(model);
  find_affordable();
  return aim_for(affordable_);
}

// At the optimum, a packet takes as much off one group's risk as off another's. A price swings
// widely between groups that lean on the same layer, so each claim takes only a short step.
void RiskAim::reshare(const LocalModel& model) {
  constexpr double kLower = 0.9;
  constexpr double kLongestStep = 1.4;
  const PerPromise aim = aim_for(affordable_);
  PerPromise costs = model.cheapest(aim).prices;
  double all_costs = kLeastChance;
  double all_claims = 0;
  for (const std::size_t promise : at_risk_) {
    const double now = std::max(risk_at(promise, aim[promise]), kLeastChance);
    const double lower = std::max(risk_at(promise, kLower * aim[promise]), kLeastChance);
    costs[promise] /= std::max(portable_log(lower / now) / portable_log(kLower), 1.0);
    all_costs += costs[promise];
    all_claims += claims_[promise];
  }
  for (const std::size_t promise : at_risk_) {
    const double due = costs[promise] / all_costs * all_claims / claims_[promise];
    claims_[promise] *= std::clamp(std::sqrt(due), 1 / kLongestStep, kLongestStep);
  }
}

PerPromise RiskAim::aim_for(double risk) const {
  constexpr double kLowest = 1e-9;
  constexpr int kHalvings = 13;
  PerPromise aim = demand_.allowed();
  double all_claims = 0;
  for (const std::size_t promise : at_risk_) all_claims += claims_[promise];
  for (const std::size_t promise : at_risk_) {
    const double share = risk * claims_[promise] / all_claims;
    // Corruption may leave a risk that no packet removes.
    const double accepted = std::max(share, risk_at(promise, 0) * (1 + std::sqrt(share)));
    aim[promise] = largest_for_which(kLowest, aim[promise], kHalvings, [&](double failure) {
      return risk_at(promise, failure) <= accepted;
    });
  }
  return aim;
}

double RiskAim::risk_at(std::size_t index, double failure) const {
  const Promise& promise = demand_.promises[index];
  const GroupFailure& proportions = proportions_[index];
  return risk_of(scenario_, scenario_.groups[promise.group],
                 {.mean = either(promise.spoiled, failure * proportions.mean),
                  .worst = either(promise.spoiled, failure),
                  .together = {failure * proportions.together.chance, proportions.together.share}});
}

}  // namespace layercast::inline planner
