#include "core/planner/search/first_guess.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "core/planner/probability/chance.h"
#include "core/planner/search/bisection.h"

namespace layercast::inline planner {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();

// The layer's failure over what the promise allows, if it had a block of `packets` slots to itself.
double ratio_alone(const Problem& problem, Spread spread, const Promise& promise,
                   const LayerAllocation& layer) {
  const Scenario& scenario = problem.scenario();
  const Timeline timeline({layer.packets, 1.0 * scenario.segment_ms, scenario.air}, spread,
                          scenario.deadline_ms);
  const UsedSlots slots = UsedSlots::evenly(timeline, layer.packets);
  const std::array placed{PlacedLayer(layer, slots.block_slots)};
  double failure = 0;
  for (const WeightedPhone& phone : promise.phones) {
    const Sampling sampling{std::clamp(promise.allowed, kSmallChance, 0.5),
                            batches_for(slots, 8, 1)};
    failure += phone.weight * Evaluator(slots, phone.phone, sampling).odds(placed).failure;
  }
  const double spoiled = any_of(scenario.groups[promise.group].loss.corrupt, layer.source_packets);
  return spoiled < promise.allowed ? failure / (promise.allowed - spoiled) : kNever;
}

struct Need {
  double packets = 0;
  std::optional<std::uint32_t> promise;  // That sets it.
};

Need need_of(const Problem& problem, Spread spread, std::size_t index, std::uint8_t mode) {
  // The layers of a promise have to share what it allows.
  constexpr double kShare = 0.5;
  constexpr int kHalvings = 4;
  LayerAllocation layer{problem.source_packets(index, mode), 0, problem.plain_code(index), mode};
  if (!problem.is_promised(index) || layer.source_packets == 0) {
    return {layer.source_packets * usual_rate(problem.scenario(), mode)};
  }
  const double most = problem.largest_budget();
  Need need{std::min<double>(layer.source_packets, most)};
  for (std::uint32_t number = 0; number < problem.promises().size(); ++number) {
    const Promise& promise = problem.promises()[number];
    if (index < promise.first || index >= promise.end) continue;
    const auto ratio_with = [&](double packets) {
      layer.packets = static_cast<std::uint32_t>(std::ceil(packets));
      return ratio_alone(problem, spread, promise, layer);
    };
    double ratio = ratio_with(need.packets);
    if (ratio <= kShare) continue;
    need.promise = number;
    double too_few = need.packets;
    for (; ratio > kShare && ratio != kNever && need.packets < most;
         ratio = ratio_with(need.packets)) {
      too_few = std::exchange(need.packets, std::min(2 * need.packets, most));
    }
    if (ratio > 1) return {kNever, number};
    // Where the whole budget only just does, the failure has all but stopped falling.
    const double enough = std::max(kShare, (1 + ratio) / 2 * (ratio > kShare));
    if (ratio > kShare) too_few = layer.source_packets;
    need.packets = 1 / largest_for_which(
                           1 / need.packets, 1 / too_few, kHalvings + (ratio > kShare) * kHalvings,
                           [&](double inverse) { return ratio_with(1 / inverse) <= enough; });
  }
  return need;
}

}  // namespace

double usual_rate(const Scenario& scenario, std::uint8_t mode) {
  constexpr double kLeastHeard = 0.05;
  constexpr double kMargin = 1.1;
  double heard = 0;
  for (const Group& group : scenario.groups) {
    heard += group.phones * (1 - mean_loss(in_mode(group.loss, mode), 0.5));
  }
  // Rounded, so that the number of phones leaves a large crowd's plan alone.
  return std::round(100 * kMargin / std::max(heard / scenario.phones(), kLeastHeard)) / 100;
}

FirstGuess first_guess(const Problem& problem, Spread spread) {
  constexpr std::size_t kFewPromises = 6;
  FirstGuess guess{.design{.spread = spread}};
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    std::vector<double>& packets = guess.packets.emplace_back(
        std::max<std::size_t>(problem.scenario().modes.size(), 1), kNever);
    std::optional<Need> best;
    LayerDesign& design = guess.design.layers.emplace_back();
    for (const std::uint8_t mode : problem.modes(layer)) {
      const Need need = need_of(problem, spread, layer, mode);
      packets[mode] = need.packets;
      if (need.promise) guess.watched.push_back(*need.promise);
      if (best && need.packets >= best->packets) continue;
      best = need;
      design.mode = mode;
    }

    if (best->packets == kNever && !guess.hopeless) guess.hopeless = best->promise;
    if (!problem.is_promised(layer)) continue;
    const std::uint32_t sources = problem.source_packets(layer, design.mode);
    design.rate = sources > 0 && best->packets != kNever
                      ? best->packets / sources
                      : usual_rate(problem.scenario(), design.mode);
  }

  if (problem.promises().size() <= kFewPromises) {
    guess.watched.resize(problem.promises().size());
    std::iota(guess.watched.begin(), guess.watched.end(), 0);
  }
  std::ranges::sort(guess.watched);
  guess.watched.erase(std::unique(guess.watched.begin(), guess.watched.end()), guess.watched.end());
  return guess;
}

Design with_mode(const Problem& problem, const FirstGuess& guess, Design design, std::size_t layer,
                 std::uint8_t mode) {
  std::vector<double> packets = wanted_packets(problem, design);
  const double factor =
      guess.packets[layer][mode] / guess.packets[layer][design.layers[layer].mode];
  if (std::isfinite(factor) && factor > 0) packets[layer] *= factor;
  design.layers[layer].mode = mode;
  return with_packets(problem, std::move(design), packets);
}

}  // namespace layercast::inline planner
