#include "planner/risk_aim.h"

#include <algorithm>
#include <cmath>

#include "planner/bisection.h"
#include "planner/chance.h"
#include "planner/prediction.h"

namespace layercast {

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

// At the optimum, a packet takes as much off any group's risk as off another's.
void RiskAim::reshare(const LocalModel& model, const PerPromise& aim) {
  constexpr double kStep = 0.9;
  constexpr double kLeastPackets = 0.5;
  const PerPromise prices = model.cheapest(aim).prices;
  for (const std::size_t promise : at_risk_) {
    const double now = std::max(risk_at(promise, aim[promise]), kLeastChance);
    const double lower = std::max(risk_at(promise, kStep * aim[promise]), kLeastChance);
    const double steepness = std::max(portable_log(lower / now) / portable_log(kStep), 1.0);
    claims_[promise] = std::max(prices[promise], kLeastPackets) / steepness;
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

}  // namespace layercast
