#include "core/planner/search/objective.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

constexpr double kPromiseWeight = 1000;
constexpr double kRiskWeight = 10;
constexpr double kLogNever = -100;

double excess(double value, double sharpness) {
  return soft_maximum(std::array{0.0, value}, sharpness);
}

double sum_of(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

}  // namespace

double PromiseModel::failure(std::span<const double> more) const {
  double sum = 0;
  for (const auto& [weight, model] : phones) sum += weight * model.failure(more);
  return sum * caution;
}

Objective::Objective(Goal goal, std::vector<double> packets, std::span<const PromiseModel> promises,
                     std::optional<CrowdModel> crowd)
    : goal_(goal),
      evaluated_(std::move(packets)),
      slots_(std::max(sum_of(evaluated_), 1.0)),
      promises_(promises),
      crowd_(std::move(crowd)),
      more_(evaluated_.size()) {}

void Objective::model_promises(std::span<const double> packets) {
  std::ranges::transform(packets, evaluated_, more_.begin(), std::minus());
  log_ratios_.assign(1, kLogNever);
  log_risks_.assign(1, kLogNever);
  const RiskCurve* last_curve = nullptr;
  for (const PromiseModel& promise : promises_) {
    const double failure = promise.failure(more_);
    log_ratios_.push_back(promise.room > 0
                              ? portable_log(std::max(failure, kLeastChance) / promise.room)
                              : -kLogNever - promise.room);
    if (promise.risk == nullptr) continue;
    const double log_risk =
        promise.risk->log_risk_at(portable_log(std::max(failure + promise.spoiled, kLeastChance)));
    // Of a group's promises, the worst counts.
    if (promise.risk != std::exchange(last_curve, promise.risk)) log_risks_.push_back(log_risk);
    log_risks_.back() = std::max(log_risks_.back(), log_risk);
  }
}

double Objective::log_ratio(std::span<const double> packets) {
  model_promises(packets);
  return soft_maximum(log_ratios_, kSharpest);
}

double Objective::log_risk(std::span<const double> packets) {
  model_promises(packets);
  return soft_maximum(log_risks_, 1);
}

double Objective::cost(std::span<const double> packets, double sharpness) {
  if (goal_ == Goal::kMostOnTarget) return crowd_->missed(packets);
  static const double log_aim = portable_log(kRiskAimedAt);
  const double risk = log_risk(packets) - log_aim;
  const double worst = soft_maximum(log_ratios_, sharpness);
  if (goal_ == Goal::kSafest) return worst;
  return (crowd_ ? crowd_->missed(packets) : sum_of(packets) / slots_) +
         kRiskWeight * excess(risk, sharpness) + kPromiseWeight * excess(worst, sharpness);
}

bool Objective::move_packets(std::vector<double>& packets, double step, double sharpness,
                             const PacketBounds& bounds) {
  constexpr std::size_t kCandidates = 4;
  constexpr double kLeastGain = 1e-7;
  // One past the layers stand the slots that are not used.
  const std::size_t unused = packets.size();
  const auto can_change = [&](std::size_t layer, double by) {
    return layer == unused || (by > 0 ? packets[layer] + by <= bounds.most[layer]
                                      : packets[layer] + by >= bounds.least[layer]);
  };
  std::vector<double> tried;
  const auto cost_of_moving = [&](std::size_t from, std::size_t to) {
    tried = packets;
    if (from != unused) tried[from] -= step;
    if (to != unused) tried[to] += step;
    return cost(tried, sharpness);
  };
  // The layers for which the change by itself does best.
  const auto best_to_change = [&](double by) {
    std::vector<std::pair<double, std::size_t>> layers;
    for (std::size_t layer = 0; layer < unused; ++layer) {
      if (!can_change(layer, by)) continue;
      layers.emplace_back(unused <= kCandidates ? 0
                          : by > 0              ? cost_of_moving(unused, layer)
                                                : cost_of_moving(layer, unused),
                          layer);
    }
    std::ranges::sort(layers);
    layers.resize(std::min(layers.size(), kCandidates));
    if (goal_ == Goal::kFewestSlots) layers.emplace_back(0, unused);
    return layers;
  };

  const auto takers = best_to_change(step);
  const double before = cost(packets, sharpness);
  double now = before;
  for (const auto& giver : best_to_change(-step)) {
    for (const auto& taker : takers) {
      if (giver.second == taker.second || !can_change(giver.second, -step) ||
          !can_change(taker.second, step)) {
        continue;
      }
      if (const double after = cost_of_moving(giver.second, taker.second);
          after < now - kLeastGain) {
        now = after;
        packets = tried;
      }
    }
  }
  return now < before;
}

std::vector<double> Objective::descend(const PacketBounds& bounds) {
  constexpr int kMostRounds = 24;
  constexpr double kFinestShare = 1.0 / 16384;
  double widest = 1;
  for (std::size_t layer = 0; layer < evaluated_.size(); ++layer) {
    widest = std::max(widest, (bounds.most[layer] - bounds.least[layer]) / 2);
  }
  // Steps are powers of two, so whole ones keep the packets whole.
  const double finest_allowed = std::bit_ceil(static_cast<std::uint32_t>(slots_)) * kFinestShare;
  const double finest =
      goal_ == Goal::kFewestSlots ? finest_allowed : std::max(finest_allowed, 1.0);
  std::vector<double> packets = evaluated_;
  // Each sharper cost has its least nearer to the last one's, and only the sharpest needs fine
  // steps.
  double longest = std::bit_floor(static_cast<std::uint32_t>(widest));
  for (int sharpness = 4; sharpness <= kSharpest; sharpness *= 4) {
    const double shortest = sharpness < kSharpest ? std::max(longest / 8, finest) : finest;
    double step = std::max(longest, 2 * finest);
    for (int rounds = 0; step >= shortest;) {
      if (move_packets(packets, step, sharpness, bounds) && ++rounds < kMostRounds) continue;
      step /= 2;
      rounds = 0;
    }
    longest /= 2;
  }
  return cost(packets) < cost(evaluated_) ? packets : evaluated_;
}

}  // namespace layercast::inline planner
