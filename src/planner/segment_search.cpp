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

// The same with codes that have no formula, whose bound is wider.
constexpr double kBelowAimWithCodes = 0.96;
// A code's harm is known from few failing paths, and may be this many times greater.
constexpr double kHarmDoubted = 1.25;
// The rest is held back for the error of the crowd's sample.
constexpr double kShareOfBitrateUsed = 0.9;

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
    return lower_work(trial, nullptr)
        .value_or(Choice{std::move(allocation), std::move(certificate)});
  }

  // Nothing if the budget is not enough.
  std::optional<Choice> best() {
    constexpr double kFarOff = 1.5;
    std::optional<Trial> safest = balance(examiner_, recipe_, aim_);
    if (!safest || safest->excess(aim_) > kFarOff) return std::nullopt;
    if (safest->excess(aim_) <= 0) {
      if (std::optional<Choice> choice = raise_bitrate(lower_risk(std::move(*safest))))
        return choice;
    }
    std::optional<Fit> tight = fit(examiner_, recipe_);
    if (!tight) return from_smaller_budget();
    return Choice{std::move(tight->trial.allocation), std::move(tight->certificate)};
  }

 private:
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
    for (int round = 0; round < kRounds && risk.look_at(trial); ++round) {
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
    const BitrateSearch bitrate(crowd_, least_layers(trial), sizes_);
    for (int round = 0; round < kRounds; ++round) {
      follow(propose(bitrate, trial, scaled(aim_, kBelowAim), round < kRoundsAfresh), trial);
      if (round == 0 || trial.excess(aim_) > 0) continue;
      shave_small_layers(bitrate, trial);
      if (std::optional<Choice> choice = lower_work(trial, &bitrate)) return choice;
      Certificate certificate = certify(trial.allocation);
      if (certificate.kept) return Choice{std::move(trial.allocation), std::move(certificate)};
      aim_ = corrected_aim(aim_, demand_, trial, certificate);
    }
    return std::nullopt;
  }

  // The model overrates what one packet of a very few is needed for, so each is tried elsewhere.
  void shave_small_layers(const BitrateSearch& bitrate, Trial& trial) {
    constexpr std::uint32_t kFew = 24;
    constexpr double kWorthwhile = 0.0003;
    for (std::size_t from = 0; from < sizes_.size(); ++from) {
      Packets packets = packets_of(trial.allocation.layers);
      if (packets[from] > kFew || packets[from] <= demand_.layers[from].source_packets) continue;
      std::pair best{bitrate.score(packets) + kWorthwhile, packets};
      --packets[from];
      for (std::uint32_t& to : packets) {
        ++to;
        best = std::max(best, {bitrate.score(packets), packets});
        --to;
      }
      Trial shaved = trial;
      follow(best.second, shaved);
      if (shaved.excess(scaled(aim_, kBelowAim)) <= 0) trial = std::move(shaved);
    }
  }

  void follow(const Packets& packets, Trial& trial) {
    if (packets == packets_of(trial.allocation.layers)) return;
    trial = examiner_.examine(allocate(demand_.layers, packets, recipe_.shape, scenario_.budget));
  }

  // With somewhat fewer packets than the promises need.
  std::vector<LayerAllocation> least_layers(const Trial& trial) const {
    constexpr double kEased = 3;
    const std::vector<double> least = trial.model.cheapest(scaled(aim_, kEased)).packets;
    std::vector<LayerAllocation> layers = demand_.layers;
    for (std::size_t layer = 0; layer < layers.size(); ++layer) {
      layers[layer].packets = static_cast<std::uint32_t>(least[layer]);
    }
    return layers;
  }

  // The best packets that, by the trial's model, stay within `aim`.
  Packets propose(const BitrateSearch& bitrate, const Trial& trial, const PerPromise& aim,
                  bool afresh) const {
    constexpr double kSurelyWithin = 0.995;
    constexpr double kRoundingError = 1e-6;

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

  // The room that each promise has for weaker codes, and what more room would cost.
  Room room_for_codes(const Trial& trial, const BitrateSearch* bitrate) const {
    // Lost in the rounding of any prediction.
    constexpr double kNoHarm = 0.0005;
    constexpr double kShareBought = 0.3;
    Room room{.most{.bitrate = kShareOfBitrateUsed * kBitrateForSpeed}};
    const double score = bitrate ? bitrate->score(packets_of(trial.allocation.layers)) : 0;
    for (std::size_t promise = 0; promise < aim_.size(); ++promise) {
      const double failure = trial.failures[promise].failure;
      const double free = std::max((kBelowAimWithCodes * aim_[promise] - failure) / kHarmDoubted,
                                   kNoHarm * aim_[promise]);
      double bought =
          bitrate && score > 0 && free < kShareBought * aim_[promise] ? kShareBought * failure : 0;
      double price = 0;
      if (bought > 0) {
        PerPromise aim = scaled(aim_, kBelowAim);
        aim[promise] = failure - bought;
        const Packets packets = propose(*bitrate, trial, aim, false);
        price = std::max(1 - bitrate->score(packets) / score, 0.0) / bought * kHarmDoubted;
        if (!trial.model.keeps(packets, aim)) bought = 0;
      }
      room.free.push_back(free);
      room.prices.push_back(price);
      room.most.failure.push_back(free + bought / kHarmDoubted);
    }
    return room;
  }

  // Packets under which the promises have room for the harm, unless that costs too much bitrate.
  // A wide margin is tried first, since its certificate takes few paths.
  std::optional<Allocation> make_room(const Harm& harm, const BitrateSearch& bitrate,
                                      const Trial& dense) {
    constexpr int kRounds = 3;
    const double score = bitrate.score(packets_of(dense.allocation.layers));
    for (const double share : {0.88, kBelowAimWithCodes}) {
      PerPromise aim = scaled(aim_, share);
      for (std::size_t promise = 0; promise < aim.size(); ++promise)
        aim[promise] -= kHarmDoubted * harm.failure[promise];
      Trial trial = dense;
      for (int round = 0; round < kRounds && trial.excess(aim) > 0; ++round) {
        follow(propose(bitrate, trial, aim, false), trial);
      }
      const double spent = 1 - bitrate.score(packets_of(trial.allocation.layers)) / score;
      if (trial.excess(aim) <= 1 - kBelowAim && spent + harm.bitrate <= kBitrateForSpeed)
        return trial.allocation;
    }
    return std::nullopt;
  }

  // Nothing if no cheaper codes can be certified. Without `bitrate`, no packet is moved.
  std::optional<Choice> lower_work(const Trial& dense, const BitrateSearch* bitrate) {
    constexpr int kRounds = 3;
    if (scenario_.coding.scheme != Scheme::kAuto) return std::nullopt;
    Room room = room_for_codes(dense, bitrate);
    const auto options =
        code_options(scenario_, sizes_, crowd_, examiner_, dense.allocation, room.most);
    for (int round = 0; round < kRounds; ++round) {
      const Codes codes = fastest_codes(options, room);
      if (codes.applied_to(dense.allocation) == dense.allocation) break;
      // If these fail, buy no more room, and then use little of the free room.
      room.most.failure = scaled(room.free, round == 0 ? 1 : 0.1);
      const std::optional<Allocation> roomy =
          round == 0 && bitrate ? make_room(codes.harm, *bitrate, dense) : dense.allocation;
      if (!roomy) continue;
      Allocation coded = codes.applied_to(*roomy);
      Certificate certificate = certify(coded);
      if (certificate.kept) return Choice{std::move(coded), std::move(certificate)};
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

  return {best_effort(scenario, sizes, recipe, crowd)};
}

Scenario with_targets_up_to(Scenario scenario, std::uint32_t layers) {
  for (Group& group : scenario.groups) group.target_layer = std::min(group.target_layer, layers);
  return scenario;
}

}  // namespace layercast
