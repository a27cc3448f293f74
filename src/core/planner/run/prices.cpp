#include "core/planner/run/prices.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/tolerances.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {
namespace {

// A step that grows while its error keeps its sign, and halves when that turns (Riedmiller's
// Rprop).
class DampedStep {
 public:
  double after(double error) {
    constexpr double kLongest = 2;
    gain_ *= error * last_ < 0 ? 0.45 : error * last_ > 0 ? 1.4 : 1;
    last_ = error;
    const double step = std::clamp(gain_ * error, -kLongest, kLongest);
    if (error != 0) gain_ = step / error;
    return step;
  }

 private:
  double gain_ = 0.7;
  double last_ = 0;
};

// What the failures cost at their prices, over what they would at their aims. If that is above 1
// where only the promises count, no prices reach the aims (Lagrange's bound).
double priced_ratio(const Policy& policy, std::span<const double> failures) {
  const double aimed = policy.cost_at_aims();
  return std::max(policy.cost_of(failures), kLeastChance * aimed) / aimed;
}

Forecast forecast_of(const PlannedRun& run) {
  Forecast forecast{.missed = run.missed()};
  const std::vector<double> failures = run.failures();
  for (std::size_t binding = 0; binding < failures.size(); ++binding)
    forecast.ratio = std::max(forecast.ratio, failures[binding] / run.policy().terms[binding].aim);
  return forecast;
}

bool is_better(const Forecast& one, const Forecast& other, Goal goal) {
  if (goal == Goal::kBitrate && std::max(one.ratio, other.ratio) <= 1)
    return one.missed < other.missed;
  return one.ratio < other.ratio;
}

// The prices move apart by each one's error against the priced ratio, and all together by that.
Forecast settle(Policy& policy, bool only_to_tell) {
  // No price is so far below the rest that it could not come back within a few rounds.
  constexpr double kLeastShare = 1e-5;
  constexpr double kLeastCost = 1e-6;
  constexpr double kMostCost = 1e3;
  // Whole packets can keep the prices swinging for ever.
  constexpr int kPatience = 8;
  const int rounds = tolerances_for(policy).price_rounds;
  const double close = tolerances_for(policy).off_aim;
  const bool weighs_bitrate = policy.goal == Goal::kBitrate;

  // The limits of a single plan would hide from the prices how far off they are.
  Policy tried = policy;
  tried.each_segment = policy.uses_covers();
  std::vector<DampedStep> steps(policy.terms.size() + 1);
  Forecast best{std::numeric_limits<double>::infinity()};
  for (int round = 0, best_round = 0;
       round < std::min(rounds, best_round + kPatience) && !policy.terms.empty(); ++round) {
    const PlannedRun run(tried, policy.strata());
    const Forecast forecast = forecast_of(run);
    const std::vector<double> failures = run.failures();
    const double priced = priced_ratio(tried, failures);
    if (is_better(forecast, best, policy.goal)) {
      best = forecast;
      best_round = round;
      policy.terms = tried.terms;
    }
    if (only_to_tell && (forecast.ratio <= 1 || priced > 1 + 2 * close)) return forecast;
    // No price moves these plans, and a best effort for the targets has none.
    if (policy.has_own_packets || policy.goal == Goal::kEqualOverhead || tried.cost_at_aims() == 0)
      break;

    double cost = 0;
    for (std::size_t binding = 0; binding < failures.size(); ++binding) {
      Terms& terms = tried.terms[binding];
      const double ratio = std::max(failures[binding] / terms.aim, kLeastChance);
      terms.price *= portable_exp(steps[binding].after(portable_log(ratio / priced)));
      cost += terms.price * terms.aim;
    }
    const double wanted =
        weighs_bitrate
            ? std::clamp(
                  cost * portable_exp(steps.back().after(2 * portable_log(priced + close / 2))),
                  kLeastCost, kMostCost)
            : 1;
    for (Terms& terms : tried.terms)
      terms.price = wanted * std::max(terms.price / cost, kLeastShare / terms.aim);

    const bool is_balanced = forecast.ratio <= priced * (1 + close);
    const bool is_on_aim = forecast.ratio <= 1 && (priced > 1 - 2 * close || wanted == kLeastCost);
    if (weighs_bitrate ? is_on_aim || (is_balanced && wanted == kMostCost) : is_balanced) break;
  }
  if (!policy.terms.empty() && (best.ratio <= 1 || tried.each_segment == policy.each_segment))
    return best;
  return forecast_of(PlannedRun(policy, policy.strata()));
}

}  // namespace

// With whole packets, the richest single plan that reaches the aims may be the best at no prices.
// Prices that are too low find it, since its limits then hold the promises.
Forecast settle_prices(Policy& policy) {
  constexpr double kTooLow = 0.1;
  constexpr double kWorthTheMargin = 0.001;
  const Forecast priced = settle(policy, false);
  if (policy.goal != Goal::kBitrate || !policy.each_segment || !policy.has_one_plan())
    return priced;
  Policy cheap = policy;
  for (Terms& terms : cheap.terms) terms.price *= kTooLow;
  const Forecast limited = forecast_of(PlannedRun(cheap, cheap.strata()));
  if (limited.ratio > 1 || limited.missed > priced.missed - kWorthTheMargin) return priced;
  policy = std::move(cheap);
  return limited;
}

bool seems_enough(Policy policy) { return settle(policy, true).ratio <= 1; }

std::optional<Policy> fewest_slots(Policy policy, std::uint32_t most) {
  constexpr std::uint32_t kParts = 2000;
  const auto is_enough = [&](std::uint32_t budget) {
    Policy tried = policy.at_budget(budget);
    const double ratio = settle(tried, true).ratio;
    policy.tables = tried.tables;
    // Far from the aims, prices say little of those that are right near them.
    if (ratio > 0.5 && ratio < 2) policy.terms = tried.terms;
    return ratio <= 1;
  };
  const std::optional<std::uint32_t> slots =
      first_enough(policy.budget, 1, std::min(most, policy.problem().largest_budget()), is_enough,
                   1 + policy.budget / kParts);
  if (!slots) return std::nullopt;
  policy = policy.at_budget(*slots);
  settle_prices(policy);
  return policy;
}

Policy for_bitrate(Policy lean) {
  // A tenth fewer failures take about a hundredth more slots, which are worth about half as much of
  // the bitrate.
  constexpr double kUsualCost = 0.05;
  constexpr double kLeastShare = 0.01;
  const double cost = lean.cost_at_aims();
  for (Terms& terms : lean.terms)
    terms.price = kUsualCost * std::max(terms.price / cost, kLeastShare / terms.aim);
  lean.goal = Goal::kBitrate;
  return lean;
}

}  // namespace layercast::inline planner
