#include "planner/segment_search.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "planner/bisection.h"
#include "planner/bitrate_search.h"
#include "planner/budget_search.h"
#include "planner/code_search.h"
#include "planner/risk.h"
#include "planner/risk_aim.h"

namespace layercast {
namespace {

// The share of its aim that the search uses, which leaves the certificate room for its bound.
constexpr double kBelowAim = 0.98;

PerPromise scaled(PerPromise chances, double factor) {
  for (double& chance : chances) chance *= factor;
  return chances;
}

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
    Certificate certificate = certify(allocation);
    if (!certificate.kept) return {std::move(allocation)};
    const Trial trial = examiner_.examine(allocation);
    RiskAim risk(scenario_, demand_);
    risk.look_at(trial);
    aim_ = risk.aim_for(kRiskAimedAt);
    return lower_work(trial).value_or(Choice{std::move(allocation), std::move(certificate)});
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

  // A search may succeed at one budget and narrowly fail at the next, when the layers interleave
  // less luckily there. Then the order that succeeded is stretched. Nothing if none did.
  std::optional<Choice> from_smaller_budget() {
    constexpr int kPhases = 8;
    const SmallestBudget smallest = smallest_budget(demand_, recipe_);
    if (smallest.slots.value_or(~0U) > scenario_.budget) return std::nullopt;
    for (int phase = 0; phase < kPhases; ++phase) {
      Allocation allocation =
          stretched(smallest.allocation, scenario_.budget, (phase + 0.5) / kPhases);
      Certificate certificate = certify(allocation);
      if (certificate.kept) return Choice{std::move(allocation), std::move(certificate)};
    }
    return std::nullopt;
  }

 private:
  // The risk is reported from other paths than the search's, and is steep in the failure.
  static constexpr double kRiskAimedAt = 0.7 * kAcceptedRisk;

  Certificate certify(const Allocation& allocation) {
    return examiner_.certify(allocation, next_round_++);
  }

  // Sets the aim for the least risk, down to the accepted one, that the budget affords.
  Trial lower_risk(Trial trial) {
    constexpr int kRounds = 3;
    constexpr int kHalvings = 9;
    RiskAim risk(scenario_, demand_);
    for (int round = 0; risk.matters() && round < kRounds; ++round) {
      risk.look_at(trial);
      const auto affordable = [&](double safety) {
        return trial.model.cheapest(risk.aim_for(1 / safety)).total <= scenario_.budget;
      };
      aim_ = risk.aim_for(1 / largest_for_which(1, 1 / kRiskAimedAt, kHalvings, affordable));
      trial = *balance(examiner_, {recipe_.shape, rates_of(trial.allocation)}, aim_);
    }
    for (std::size_t promise = 0; promise < aim_.size(); ++promise) {
      aim_[promise] = std::clamp(trial.failures[promise].failure / kBelowAim, aim_[promise],
                                 demand_.promises[promise].allowed);
    }
    return trial;
  }

  // The model is made anew around each proposal, until the proposal bears it out.
  std::optional<Choice> raise_bitrate(Trial trial) {
    constexpr int kRounds = 7;
    constexpr int kRoundsAfresh = 2;
    const BitrateSearch bitrate(crowd_, demand_.layers, sizes_);
    double share_of_aim = kBelowAim;
    for (int round = 0; round < kRounds; ++round) {
      if (round == kRoundsAfresh && chooses_codes())
        share_of_aim = leave_room_for_codes(bitrate, trial);
      const Packets packets = propose(bitrate, trial, share_of_aim, round < kRoundsAfresh);
      if (packets != packets_of(trial.allocation.layers)) {
        trial =
            examiner_.examine(allocate(demand_.layers, packets, recipe_.shape, scenario_.budget));
      }
      if (round < kRoundsAfresh || trial.excess(aim_) > 0) continue;
      if (std::optional<Choice> choice = lower_work(trial)) return choice;
      Certificate certificate = certify(trial.allocation);
      if (certificate.kept) return Choice{std::move(trial.allocation), std::move(certificate)};
      aim_ = corrected_aim(aim_, demand_, trial, certificate);
    }
    return std::nullopt;
  }

  // The best packets that, by the trial's model, use no more than a share of the aim.
  Packets propose(const BitrateSearch& bitrate, const Trial& trial, double share_of_aim,
                  bool afresh) const {
    constexpr double kSurelyWithin = 0.995;
    constexpr double kRoundingError = 1e-6;
    const PerPromise aim = scaled(aim_, share_of_aim);
    const auto allowed = [&](const Packets& packets) { return trial.model.keeps(packets, aim); };
    const Packets now = packets_of(trial.allocation.layers);
    if (!afresh && total(now) == scenario_.budget && allowed(now))
      return bitrate.improved(now, allowed);

    Packets least;
    for (const double packets : trial.model.cheapest(scaled(aim, kSurelyWithin)).packets) {
      least.push_back(static_cast<std::uint32_t>(std::ceil(packets - kRoundingError)));
    }
    if (total(least) > scenario_.budget) least = trial.model.safest(aim, scenario_.budget);
    return bitrate.best(least, allowed);
  }

  bool chooses_codes() const { return scenario_.coding.scheme == Scheme::kAuto; }

  // A promise that is only just kept admits no cheaper code. Returns the share of the aim to use
  // for the dense code: as small as a little of the bitrate pays for.
  double leave_room_for_codes(const BitrateSearch& bitrate, const Trial& trial) {
    constexpr double kMostSpent = kBitrateForSpeed / 3;
    const double best = bitrate.score(propose(bitrate, trial, kBelowAim, false));
    for (const double share : {0.6, 0.8, 0.92}) {
      const double spent = 1 - bitrate.score(propose(bitrate, trial, share, false)) / best;
      if (!(spent <= kMostSpent)) continue;
      bitrate_slack_ -= std::max(spent, 0.0);
      return share;
    }
    return kBelowAim;
  }

  // Nothing if no cheaper codes can be certified.
  std::optional<Choice> lower_work(const Trial& trial) {
    constexpr int kRounds = 2;
    constexpr double kShareUsed = 0.7;
    // Lost in the rounding of any prediction.
    constexpr double kNoHarm = 0.0005;
    if (!chooses_codes()) return std::nullopt;
    Slack slack{.bitrate = bitrate_slack_};
    for (std::size_t promise = 0; promise < aim_.size(); ++promise) {
      const double room = kBelowAim * aim_[promise] - trial.failures[promise].failure;
      slack.failure.push_back(std::max(kShareUsed * room, kNoHarm * aim_[promise]));
    }
    const CodeSearch codes(scenario_, sizes_, crowd_, examiner_, trial.allocation, slack);
    for (int round = 0; round < kRounds; ++round) {
      Allocation coded = codes.cheapest(slack);
      if (coded == trial.allocation) break;
      Certificate certificate = certify(coded);
      if (certificate.kept) return Choice{std::move(coded), std::move(certificate)};
      for (std::size_t promise = 0; promise < aim_.size(); ++promise) {
        if (certificate.findings[promise].failure > aim_[promise]) slack.failure[promise] /= 10;
      }
    }
    return std::nullopt;
  }

  const Scenario& scenario_;
  const LayerSizes& sizes_;
  const Recipe& recipe_;
  const Crowd& crowd_;
  Demand demand_;
  Examiner examiner_;
  // The failure that each promise may have: its allowance, or less for the sake of the risk.
  PerPromise aim_;
  // Some is held back for the error of the crowd's sample.
  double bitrate_slack_ = 0.85 * kBitrateForSpeed;
  std::uint32_t next_round_ = kFitRounds;
};

// The promises for as many layers as the budget allows, at plan_for or else without its margin.
Allocation best_effort(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                       const Crowd& crowd) {
  for (std::uint32_t layers = sizes.size();; --layers) {
    const Scenario modest = with_targets_up_to(scenario, layers);
    for (const double success : {scenario.plan_for, scenario.promise}) {
      std::optional<Choice> choice = SegmentSearch(modest, sizes, recipe, crowd, success).best();
      if (choice) return std::move(choice->allocation);
    }
    ensure(layers > 0);
  }
}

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
  if (std::optional<Choice> choice = search.from_smaller_budget()) return std::move(*choice);
  return {best_effort(scenario, sizes, recipe, crowd)};
}

Scenario with_targets_up_to(Scenario scenario, std::uint32_t layers) {
  for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, layers);
  return scenario;
}

}  // namespace layercast
