#include "core/planner/segment_search.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/planner/budget_search.h"
#include "core/planner/packet_search.h"
#include "core/planner/risk_aim.h"
#include "core/planner/work_search.h"

namespace layercast::inline planner {
namespace {

Choice as_choice(Certified certified) {
  return {std::move(certified.allocation), std::move(certified.certificate)};
}

class SegmentSearch {
 public:
  SegmentSearch(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                const Crowds& crowds, double success)
      : scenario_(scenario),
        sizes_(sizes),
        recipe_(recipe),
        crowds_(crowds),
        demand_(scenario, sizes, success),
        examiner_(demand_, scenario.budget),
        aim_(demand_.allowed()) {}

  Choice own_packets() {
    Allocation allocation =
        allocate(demand_.layers, scenario_.coding.packets, {}, scenario_.budget);
    Certificate certificate = examiner_.certify(allocation);
    if (!certificate.kept) return {std::move(allocation)};
    const Trial trial = examiner_.examine(allocation);
    RiskAim risk(scenario_, demand_);
    if (risk.look_at(trial)) aim_ = risk.aim_for(RiskAim::kGoal);
    return as_choice(lower_work(trial, nullptr)
                         .value_or(Certified{std::move(allocation), std::move(certificate)}));
  }

  // Nothing if the budget is not enough.
  std::optional<Certified> best() {
    constexpr double kFarOff = 1.5;
    std::optional<Trial> safest = balance(examiner_, recipe_, aim_);
    if (!safest || safest->excess(aim_) > kFarOff) return std::nullopt;
    if (safest->excess(aim_) <= 0) {
      safest = lower_risk(std::move(*safest));
      if (std::optional<Certified> richest = raise_bitrate(*safest)) return richest;
      if (std::optional<Certified> filled = stretch(safest->allocation, 0)) return filled;
    }
    std::optional<Fit> tight = fit(demand_, scenario_.budget, recipe_);
    if (!tight) return from_smaller_budget();
    return Certified{std::move(tight->trial.allocation), std::move(tight->certificate)};
  }

 private:
  // Sets the aim for the least risk, down to the accepted one, that the budget affords.
  Trial lower_risk(Trial trial) {
    constexpr int kRounds = 5;
    RiskAim risk(scenario_, demand_);
    if (!risk.look_at(trial)) return trial;
    Trial safest = trial;
    for (int round = 0; round < kRounds; ++round) {
      aim_ = risk.affordable_aim(trial.model, scenario_.budget);
      trial = *balance(examiner_, {recipe_.shape, rates_of(trial.allocation)}, aim_);
      if (trial.excess(demand_.allowed()) <= 0 && risk.of(trial) < risk.of(safest)) safest = trial;
      if (round > 0 && risk.of(safest) <= RiskAim::kGoal && trial.excess(aim_) <= 0) return trial;
      if (round == 0) risk.look_at(trial);
    }
    for (std::size_t promise = 0; promise < aim_.size(); ++promise) {
      const double allowed = demand_.promises[promise].allowed;
      const double reached = safest.failures[promise].failure / kBelowAim;
      aim_[promise] = risk.concerns(promise) ? std::min(reached, allowed) : allowed;
    }
    return safest;
  }

  std::optional<Certified> raise_bitrate(Trial trial) {
    constexpr int kRounds = 3;
    const PacketSearch packets(examiner_, recipe_.shape, crowds_.seen, sizes_, trial, aim_);
    for (int round = 0; round < kRounds; ++round) {
      std::optional<Trial> richest = packets.richest(std::move(trial), aim_);
      if (!richest) break;
      trial = std::move(*richest);
      if (std::optional<Certified> faster = lower_work(trial, &packets)) return faster;
      Certificate certificate = examiner_.certify(trial.allocation);
      if (certificate.kept) return Certified{std::move(trial.allocation), std::move(certificate)};
      aim_ = corrected_aim(aim_, demand_, trial, certificate);
    }
    return std::nullopt;
  }

  std::optional<Certified> lower_work(const Trial& trial, const PacketSearch* packets) {
    return WorkSearch{scenario_, sizes_, crowds_, examiner_, trial, aim_, packets}.lower_work();
  }

  // The same order of packets over the whole budget, if that earns a certificate.
  std::optional<Certified> stretch(const Allocation& shorter, double phase) {
    Allocation allocation = stretched(shorter, scenario_.budget, phase);
    Certificate certificate = examiner_.certify(allocation);
    if (!certificate.kept) return std::nullopt;
    return Certified{std::move(allocation), std::move(certificate)};
  }

  // A search may succeed at one budget and narrowly fail at the next, when the layers interleave
  // less luckily there. Then the order that succeeded is stretched. Nothing if none did.
  std::optional<Certified> from_smaller_budget() {
    constexpr int kPhases = 8;
    const SmallestBudget smallest = smallest_budget(demand_, recipe_);
    if (smallest.slots.value_or(~0U) > scenario_.budget) return std::nullopt;
    for (int phase = 0; phase < kPhases; ++phase) {
      if (auto longer = stretch(smallest.allocation, (phase + 0.5) / kPhases)) return longer;
    }
    return std::nullopt;
  }

  const Scenario& scenario_;
  const LayerSizes& sizes_;
  const Recipe& recipe_;
  const Crowds& crowds_;
  Demand demand_;
  Examiner examiner_;
  // The failure that each promise may have: its allowance, or less for the sake of the risk.
  PerPromise aim_;
};

// Lowers each target that the budget could not reach even if that group were the only one.
Scenario with_reachable_targets(const Scenario& scenario, const LayerSizes& sizes,
                                const Recipe& recipe) {
  Scenario reachable = scenario;
  Scenario alone = scenario;
  for (Group& group : reachable.groups) {
    alone.groups = {group};
    for (; group.target_layer > 0; alone.groups.front().target_layer = --group.target_layer) {
      if (fit(Demand(alone, sizes, scenario.promise), scenario.budget, recipe)) break;
    }
  }
  return reachable;
}

// The promises for as many layers as the budget allows, at plan_for or else without its margin.
Allocation best_effort(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                       const Crowds& crowds) {
  const Scenario reachable = with_reachable_targets(scenario, sizes, recipe);
  for (std::uint32_t layers = sizes.size();; --layers) {
    const Scenario modest = with_targets_up_to(reachable, layers);
    for (const double success : {scenario.plan_for, scenario.promise}) {
      std::optional<Certified> found = SegmentSearch(modest, sizes, recipe, crowds, success).best();
      if (found) return std::move(found->allocation);
    }
    ensure(layers > 0);
  }
}

}  // namespace

Choice choose_allocation(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                         const Crowds& crowds) {
  SegmentSearch search(scenario, sizes, recipe, crowds, scenario.plan_for);
  Choice choice;
  if (!scenario.coding.packets.empty()) {
    choice = search.own_packets();
  } else if (std::optional<Certified> found = search.best()) {
    choice = as_choice(std::move(*found));
  } else {
    choice.allocation = best_effort(scenario, sizes, recipe, crowds);
  }
  if (sizes.front() == 0) choice.allocation.layers.front().source_packets = 0;
  return choice;
}

Scenario with_targets_up_to(Scenario scenario, std::uint32_t layers) {
  for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, layers);
  return scenario;
}

}  // namespace layercast::inline planner
