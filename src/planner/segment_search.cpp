#include "planner/segment_search.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "planner/bitrate_search.h"
#include "planner/budget_search.h"
#include "planner/chance.h"
#include "planner/prediction.h"
#include "planner/risk.h"

namespace layercast {
namespace {

// fit() has used the certificate's rounds below this.
constexpr std::uint32_t kFirstRound = 2;

PerPromise scaled(PerPromise chances, double factor) {
  for (double& chance : chances) chance *= factor;
  return chances;
}

// The largest x in [low, high] for which `holds`, or else `low`. It halves the logarithm.
double largest_for_which(double low, double high, int halvings, const auto& holds) {
  if (holds(high)) return high;
  for (int halving = 0; halving < halvings; ++halving) {
    const double middle = std::sqrt(low * high);
    (holds(middle) ? low : high) = middle;
  }
  return low;
}

// How far below their allowance the promises must stay, for the run's risk to be at most a given
// one. The groups that are at risk get equal shares of it.
class RiskAim {
 public:
  RiskAim(const Scenario& scenario, const Demand& demand)
      : scenario_(scenario), demand_(demand), mean_over_worst_(demand.promises.size(), 1) {
    constexpr double kNoRisk = kAcceptedRisk / 1000;
    for (std::size_t promise = 0; promise < demand.promises.size(); ++promise) {
      if (risk_at(promise, demand.promises[promise].allowed) > kNoRisk) at_risk_.push_back(promise);
    }
  }

  bool matters() const { return !at_risk_.empty(); }

  // Learns how the mean phone of each group fares beside its worst one.
  void look_at(const Trial& trial) {
    const std::vector<PlacedLayer> layers = place(trial.allocation);
    for (const std::size_t index : at_risk_) {
      const Promise& promise = demand_.promises[index];
      LossModel uncorrupted = *promise.loss;
      uncorrupted.corrupt = 0;
      const LossRange range = loss_range(uncorrupted);
      if (range.best == range.worst || trial.failures[index].failure <= kLeastChance) continue;
      const Reach mean = reach_over(scenario_, uncorrupted, 0, promise.placement,
                                    std::span(layers).first(promise.end));
      mean_over_worst_[index] =
          std::min(1.0, (1 - mean.chance.back()) / trial.failures[index].failure);
    }
  }

  PerPromise aim_for(double risk) const {
    constexpr double kLowest = 1e-9;
    constexpr int kHalvings = 14;
    PerPromise aim = demand_.allowed();
    for (const std::size_t promise : at_risk_) {
      // Corruption may leave a risk that no packet removes.
      const double share = risk / at_risk_.size();
      const double accepted = std::max(share, risk_at(promise, 0) * (1 + std::sqrt(share)));
      aim[promise] = largest_for_which(kLowest, aim[promise], kHalvings, [&](double failure) {
        return risk_at(promise, failure) <= accepted;
      });
    }
    return aim;
  }

 private:
  double risk_at(std::size_t index, double failure) const {
    const Promise& promise = demand_.promises[index];
    return risk_of(scenario_, scenario_.groups[promise.group],
                   either(promise.spoiled, failure * mean_over_worst_[index]),
                   either(promise.spoiled, failure));
  }

  const Scenario& scenario_;
  const Demand& demand_;
  PerPromise mean_over_worst_;
  std::vector<std::size_t> at_risk_;
};

class SegmentSearch {
 public:
  SegmentSearch(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                const Crowd& crowd, double success)
      : scenario_(scenario),
        sizes_(sizes),
        recipe_(recipe),
        crowd_(crowd),
        demand_(scenario, sizes, success),
        examiner_(demand_, scenario.budget),
        aim_(demand_.allowed()) {}

  Choice own_packets() {
    Allocation allocation =
        allocate(demand_.layers, scenario_.coding.packets, {}, scenario_.budget);
    Certificate certificate = examiner_.certify(allocation, kFirstRound);
    if (!certificate.kept) return {std::move(allocation)};
    return {std::move(allocation), std::move(certificate)};
  }

  // Nothing if the budget is not enough.
  std::optional<Choice> best() {
    std::optional<Trial> safest = balance(examiner_, recipe_, aim_);
    if (!safest) return std::nullopt;
    if (safest->excess(aim_) <= 0) {
      if (std::optional<Choice> choice = raise_bitrate(lower_risk(std::move(*safest))))
        return choice;
    }
    std::optional<Fit> tight = fit(examiner_, recipe_);
    if (!tight) return std::nullopt;
    return Choice{std::move(tight->trial.allocation), std::move(tight->certificate)};
  }

 private:
  // Sets the aim for the least risk, down to the accepted one, that the budget affords.
  Trial lower_risk(Trial trial) {
    constexpr int kRounds = 3;
    constexpr int kHalvings = 9;
    // The risk is worked out again from other paths, and is steep in the failure.
    constexpr double kMargin = 0.8;
    RiskAim risk(scenario_, demand_);
    for (int round = 0; risk.matters() && round < kRounds; ++round) {
      risk.look_at(trial);
      const auto affordable = [&](double safety) {
        return trial.model.cheapest(risk.aim_for(1 / safety)).total <= scenario_.budget;
      };
      const double safety = 1 / (kMargin * kAcceptedRisk);
      const PerPromise aim = risk.aim_for(
          round == 0 ? 1 / safety : 1 / largest_for_which(1, safety, kHalvings, affordable));
      const Recipe from_here{recipe_.shape, rates_of(trial.allocation)};
      trial = *balance(examiner_, from_here, aim);
      aim_ = aim;
    }
    for (std::size_t promise = 0; promise < aim_.size(); ++promise) {
      aim_[promise] = std::clamp(trial.failures[promise].failure, aim_[promise],
                                 demand_.promises[promise].allowed);
    }
    return trial;
  }

  // The model is made anew around each proposal, until the proposal bears it out.
  std::optional<Choice> raise_bitrate(Trial trial) {
    constexpr std::uint32_t kRounds = 7;
    // Leaves the certificate room for its confidence bound.
    constexpr double kMargin = 0.98;
    const BitrateSearch bitrate(crowd_, demand_.layers, sizes_);
    for (std::uint32_t round = 0; round < kRounds; ++round) {
      const Packets before = packets_of(trial.allocation.layers);
      const Packets packets = propose(bitrate, trial, scaled(aim_, kMargin), round < 2);
      if (packets != before) {
        trial =
            examiner_.examine(allocate(demand_.layers, packets, recipe_.shape, scenario_.budget));
      }
      const bool settled = packets == before || round >= 2;
      if (!settled || trial.excess(aim_) > 0) continue;
      Certificate certificate = examiner_.certify(trial.allocation, kFirstRound + round);
      if (certificate.kept) return Choice{std::move(trial.allocation), std::move(certificate)};
      aim_ = corrected_aim(aim_, demand_, trial, certificate);
    }
    return std::nullopt;
  }

  Packets propose(const BitrateSearch& bitrate, const Trial& trial, const PerPromise& aim,
                  bool afresh) const {
    const auto allowed = [&](const Packets& packets) { return trial.model.keeps(packets, aim); };
    const Packets now = packets_of(trial.allocation.layers);
    if (!afresh && total(now) == scenario_.budget && allowed(now))
      return bitrate.improved(now, allowed);

    constexpr double kSurelyWithin = 0.995;
    Packets least;
    for (const double packets : trial.model.cheapest(scaled(aim, kSurelyWithin)).packets) {
      least.push_back(static_cast<std::uint32_t>(std::ceil(packets - 1e-6)));
    }
    if (total(least) > scenario_.budget) least = trial.model.safest(aim, scenario_.budget);
    return bitrate.best(least, allowed);
  }

  const Scenario& scenario_;
  const LayerSizes& sizes_;
  const Recipe& recipe_;
  const Crowd& crowd_;
  Demand demand_;
  Examiner examiner_;
  PerPromise aim_;
};

}  // namespace

Choice choose_allocation(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                         const Crowd& crowd) {
  SegmentSearch search(scenario, sizes, recipe, crowd, scenario.plan_for);
  if (!scenario.coding.packets.empty()) return search.own_packets();
  if (total(sizes) == 0) {
    // Only a packet's header can tell a phone that there is nothing to decode.
    Packets packets(sizes.size());
    packets.front() = scenario.budget;
    return {allocate(Demand(scenario, sizes, 0).layers, packets, {}, scenario.budget),
            Certificate{}};
  }
  if (std::optional<Choice> choice = search.best()) return std::move(*choice);

  for (std::uint32_t layers = sizes.size();; --layers) {
    const Scenario modest = with_targets_up_to(scenario, layers);
    for (const double success : {scenario.plan_for, scenario.promise}) {
      if (layers == sizes.size() && success == scenario.plan_for) continue;
      std::optional<Choice> choice = SegmentSearch(modest, sizes, recipe, crowd, success).best();
      if (choice) return {std::move(choice->allocation)};
    }
    ensure(layers > 0);
  }
}

Scenario with_targets_up_to(Scenario scenario, std::uint32_t layers) {
  for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, layers);
  return scenario;
}

}  // namespace layercast
