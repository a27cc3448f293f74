#include "planner/risk_aim.h"

#include <algorithm>
#include <cmath>

#include "planner/bisection.h"
#include "planner/chance.h"
#include "planner/prediction.h"
#include "planner/risk.h"

namespace layercast {

RiskAim::RiskAim(const Scenario& scenario, const Demand& demand)
    : scenario_(scenario), demand_(demand), mean_over_worst_(demand.promises.size(), 1) {
  const double negligible = kAcceptedRisk / 10 / std::max<double>(demand.promises.size(), 1);
  for (std::size_t promise = 0; promise < demand.promises.size(); ++promise) {
    if (risk_at(promise, demand.promises[promise].allowed) > negligible)
      at_risk_.push_back(promise);
  }
}

void RiskAim::look_at(const Trial& trial) {
  const std::vector<PlacedLayer> layers = place(trial.allocation);
  for (const std::size_t index : at_risk_) {
    const Promise& promise = demand_.promises[index];
    LossModel uncorrupted = *promise.loss;
    uncorrupted.corrupt = 0;
    const LossRange range = loss_range(uncorrupted);
    const double worst = trial.failures[index].failure;
    if (range.best == range.worst || worst <= kLeastChance) continue;
    const Reach mean = reach_over(scenario_, uncorrupted, 0, promise.placement,
                                  std::span(layers).first(promise.end));
    mean_over_worst_[index] = std::min(1.0, (1 - mean.chance.back()) / worst);
  }
}

PerPromise RiskAim::aim_for(double risk) const {
  constexpr double kLowest = 1e-9;
  constexpr int kHalvings = 13;
  PerPromise aim = demand_.allowed();
  const double share = risk / static_cast<double>(at_risk_.size());
  for (const std::size_t promise : at_risk_) {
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
  return risk_of(scenario_, scenario_.groups[promise.group],
                 either(promise.spoiled, failure * mean_over_worst_[index]),
                 either(promise.spoiled, failure));
}

}  // namespace layercast
