#include "core/planner/local_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "core/base/portable_math.h"
#include "core/planner/chance.h"
#include "core/planner/log_sum.h"

namespace layercast::inline planner {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// The model is trusted from this share of a layer's packets up to this multiple.
constexpr double kLeastShare = 0.7;
constexpr double kMostGrowth = 0.7;  // As a logarithm: about double.

PerPromise log_limits_of(PerPromise allowed) {
  for (double& chance : allowed) chance = log_hazard(chance);
  return allowed;
}

}  // namespace

LocalModel::LocalModel(std::span<const LayerAllocation> around)
    : around_(around.begin(), around.end()), needed_(around.size()) {}

void LocalModel::add_promise(PromiseModel promise) {
  for (const PromiseModel::Term& term : promise.terms()) needed_[term.curve.layer] = true;
  promises_.push_back(std::move(promise));
}

std::uint32_t LocalModel::fewest(std::size_t layer) const {
  if (!needed_[layer]) return 0;
  return std::max(around_[layer].source_packets,
                  static_cast<std::uint32_t>(kLeastShare * around_[layer].packets));
}

std::vector<double> LocalModel::growth_of(std::span<const std::uint32_t> packets) const {
  std::vector<double> growth(around_.size());
  for (std::size_t layer = 0; layer < around_.size(); ++layer) {
    if (needed_[layer]) growth[layer] = portable_log(1.0 * packets[layer] / around_[layer].packets);
  }
  return growth;
}

// The worst promise's log hazard over its limit, softened so that the next worst count too.
double LocalModel::strain(std::span<const std::uint32_t> packets,
                          const PerPromise& log_limits) const {
  constexpr double kSharpness = 100;
  const std::vector<double> growth = growth_of(packets);
  LogSum sum;
  for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
    sum.add(kSharpness * (promises_[promise].log_hazard(growth) - log_limits[promise]));
  }
  return sum.value() / kSharpness;
}

void LocalModel::learn_from(const LocalModel& earlier) {
  constexpr std::int64_t kLeastMove = 4;
  std::vector<double> growth = earlier.growth_of(packets_of(around_));
  for (std::size_t layer = 0; layer < around_.size(); ++layer) {
    const std::int64_t moved =
        std::int64_t{around_[layer].packets} - earlier.around_[layer].packets;
    if (std::abs(moved) < kLeastMove) growth[layer] = 0;
  }
  for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
    promises_[promise].learn_from(earlier.promises_[promise], growth);
  }
}

double LocalModel::excess(std::span<const std::uint32_t> packets, const PerPromise& allowed) const {
  const std::vector<double> growth = growth_of(packets);
  double worst = -kInfinity;
  for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
    worst = std::max(worst, promises_[promise].log_hazard(growth) - log_hazard(allowed[promise]));
  }
  return worst;
}

bool LocalModel::keeps(std::span<const std::uint32_t> packets, const PerPromise& allowed) const {
  for (std::size_t layer = 0; layer < around_.size(); ++layer) {
    if (packets[layer] < fewest(layer)) return false;
  }
  return excess(packets, allowed) <= 0;
}

LocalModel::Optimum LocalModel::cheapest(const PerPromise& allowed) const {
  return solve(log_limits_of(allowed));
}

// One Newton step towards the growth at which a packet costs what it saves the claims.
double LocalModel::best_growth(std::size_t layer, std::span<const Claim> claims,
                               const PerPromise& log_multipliers, double growth) const {
  LogSum saving;
  for (const Claim& claim : claims) {
    saving.add(log_multipliers[claim.promise] + claim.log_share - claim.decay * growth,
               claim.decay);
  }
  const double packets = around_[layer].packets;
  const double worth = saving.value() + portable_log(saving.mean_tag() / packets) - growth;
  return std::clamp(growth + worth / (1 + saving.mean_tag()), portable_log(fewest(layer) / packets),
                    kMostGrowth);
}

// What a promise's multiplier would be if it alone held up all its layers, at their largest.
double LocalModel::highest_multiplier(const PromiseModel& promise) const {
  double multiplier = 0;
  for (const PromiseModel::Term& term : promise.terms()) {
    multiplier += around_[term.curve.layer].packets / term.decay();
  }
  return multiplier * portable_exp(kMostGrowth);
}

// Each promise is a sum over layers of shares of its allowance, at most 1 in all. With a Lagrange
// multiplier for each, the layers can be solved apart, and each multiplier is scaled by its sum.
LocalModel::Optimum LocalModel::solve(const PerPromise& log_limits) const {
  constexpr int kRounds = 30;
  constexpr double kLongestFall = 3;
  std::vector<std::vector<Claim>> claims(around_.size());
  for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
    const PromiseModel& model = promises_[promise];
    const double log_sum = model.theta() * (model.log_hazard_now() - log_limits[promise]);
    for (const PromiseModel::Term& term : model.terms()) {
      claims[term.curve.layer].push_back({promise, log_sum + term.log_share, term.decay()});
    }
  }

  PerPromise ceilings;
  for (const PromiseModel& model : promises_) {
    ceilings.push_back(portable_log(highest_multiplier(model)));
  }

  std::vector<double> growth(around_.size());
  PerPromise log_multipliers = ceilings;
  PerPromise log_sums(promises_.size());
  for (int round = 0; round < kRounds; ++round) {
    for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
      log_multipliers[promise] = std::min(
          log_multipliers[promise] + std::max(log_sums[promise], -kLongestFall), ceilings[promise]);
    }
    for (std::size_t layer = 0; layer < around_.size(); ++layer) {
      if (!needed_[layer]) continue;
      growth[layer] = best_growth(layer, claims[layer], log_multipliers, growth[layer]);
    }
    for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
      const PromiseModel& model = promises_[promise];
      log_sums[promise] = model.theta() * (model.log_hazard(growth) - log_limits[promise]);
    }
  }

  Optimum optimum;
  for (std::size_t layer = 0; layer < around_.size(); ++layer) {
    optimum.packets.push_back(needed_[layer] ? around_[layer].packets * portable_exp(growth[layer])
                                             : 0);
    optimum.total += optimum.packets.back();
  }
  for (std::size_t promise = 0; promise < promises_.size(); ++promise) {
    const double multiplier = portable_exp(log_multipliers[promise]);
    // What the rounds left unsettled, at its price.
    optimum.total += multiplier * std::max(log_sums[promise], -1.0);
    optimum.prices.push_back(multiplier * promises_[promise].theta());
  }
  return optimum;
}

Packets LocalModel::safest(const PerPromise& allowed, std::uint32_t budget) const {
  constexpr int kHalvings = 11;
  // Limits are eased or tightened together, by a logarithm in this range.
  double tight = -1;
  double loose = 7;
  const PerPromise log_limits = log_limits_of(allowed);
  const auto packets_at = [&](double easing) {
    PerPromise eased = log_limits;
    for (double& limit : eased) limit += easing;
    return solve(eased).packets;
  };
  const auto sum = [](const std::vector<double>& packets) {
    return std::accumulate(packets.begin(), packets.end(), 0.0);
  };

  if (const std::vector<double> ample = packets_at(tight); sum(ample) + ample.size() <= budget) {
    return whole(ample, log_limits, static_cast<std::uint32_t>(sum(ample) + ample.size()));
  }
  for (int halving = 0; halving < kHalvings; ++halving) {
    const double middle = (tight + loose) / 2;
    (sum(packets_at(middle)) > budget ? tight : loose) = middle;
  }
  return whole(packets_at(loose), log_limits, budget);
}

// Rounds to exactly `budget` packets, then moves single ones while that eases the strain.
Packets LocalModel::whole(std::span<const double> packets, const PerPromise& log_limits,
                          std::uint32_t budget) const {
  constexpr int kMostMoves = 8;
  std::vector<std::size_t> layers;
  std::vector<double> spare(packets.size());
  Packets rounded(packets.size());
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    if (!needed_[layer]) continue;
    layers.push_back(layer);
    rounded[layer] = around_[layer].source_packets;
    spare[layer] = std::max(packets[layer] - rounded[layer], kLeastChance);
  }
  if (layers.empty()) return rounded;
  const double scale = (budget - total(rounded)) / std::accumulate(spare.begin(), spare.end(), 0.0);
  for (const std::size_t layer : layers) rounded[layer] += std::floor(spare[layer] * scale);

  const auto add_one = [&](Packets start) {
    std::pair<double, Packets> best{kInfinity, start};
    for (const std::size_t layer : layers) {
      ++start[layer];
      best = std::min(best, {strain(start, log_limits), start});
      --start[layer];
    }
    return best;
  };
  while (total(rounded) < budget) rounded = add_one(rounded).second;

  std::pair best{strain(rounded, log_limits), rounded};
  for (int move = 0; move < kMostMoves; ++move, rounded = best.second) {
    for (const std::size_t layer : layers) {
      if (rounded[layer] == around_[layer].source_packets) continue;
      Packets less = rounded;
      --less[layer];
      best = std::min(best, add_one(less));
    }
    if (best.second == rounded) break;
  }
  return rounded;
}

}  // namespace layercast::inline planner
