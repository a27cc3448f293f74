#include "core/planner/risk.h"

#include <algorithm>
#include <cmath>

#include "core/base/portable_math.h"
#include "core/planner/chance.h"

namespace layercast::inline planner {
namespace {

// ln Gamma(x) for x > 0, by Stirling's series.
double log_gamma(double x) {
  constexpr double kSeriesHoldsFrom = 10;
  constexpr double kHalfLogTwoPi = 0.9189385332046728;
  double shifted_by = 1;
  while (x < kSeriesHoldsFrom) shifted_by *= x++;
  const double series = (1.0 / 12 - (1.0 / 360 - 1.0 / 1260 / (x * x)) / (x * x)) / x;
  return (x - 0.5) * portable_log(x) - x + kHalfLogTwoPi + series - portable_log(shifted_by);
}

double log_beta(double a, double b) { return log_gamma(a) + log_gamma(b) - log_gamma(a + b); }

// The number of failures in `tries` tries. The tries share one chance of failure, which is itself
// drawn with this mean and variance (a beta-binomial), or fixed if the variance is 0.
class Failures {
 public:
  Failures(double tries, double mean, double variance)
      : tries_(tries), mean_(mean), contagion_(variance / (mean * (1 - mean) - variance)) {
    if (contagion_ * tries < kLeastSpread) contagion_ = 0;
  }

  // Sums the side of `most` that lies away from the mean, where the terms die out.
  double more_than(double most) const {
    if (most < 0 || mean_ >= 1 - kLeastChance) return 1;
    if (most >= tries_ || mean_ <= kLeastChance) return 0;
    const bool upwards = most + 1 >= tries_ * mean_;
    double count = upwards ? most + 1 : most;
    double sum = 0;
    for (double term = exactly(count); term > sum * kPrecision && count >= 0 && count <= tries_;) {
      sum += term;
      term = upwards ? term * next_over(count) : term / next_over(count - 1);
      count += upwards ? 1 : -1;
    }
    return std::clamp(upwards ? sum : 1 - sum, 0.0, 1.0);
  }

 private:
  static constexpr double kLeastSpread = 1e-3;
  static constexpr double kPrecision = 1e-9;

  double exactly(double count) const {
    const double rest = tries_ - count;
    const double log_ways = log_gamma(tries_ + 1) - log_gamma(count + 1) - log_gamma(rest + 1);
    if (contagion_ == 0) {
      return portable_exp(log_ways + count * portable_log(mean_) + rest * portable_log(1 - mean_));
    }
    const double a = mean_ / contagion_;
    const double b = (1 - mean_) / contagion_;
    return portable_exp(log_ways + log_beta(a + count, b + rest) - log_beta(a, b));
  }

  // exactly(count + 1) / exactly(count).
  double next_over(double count) const {
    return (tries_ - count) / (count + 1) * (mean_ + count * contagion_) /
           (1 - mean_ + (tries_ - count - 1) * contagion_);
  }

  double tries_;
  double mean_;
  double contagion_;
};

}  // namespace

double judged_loss(const Group& group) { return loss_range(group.loss).at(group.coverage / 2); }

BadDraw bad_draw_for(const Group& group, std::span<const LayerAllocation> layers) {
  return bad_draw(layers.first(group.target_layer), judged_loss(group));
}

double risk_of_bad_draws(const Scenario& scenario, const BadDraw& together) {
  if (together.share == 0) return 0;
  const double margin = std::max(scenario.plan_for - scenario.promise, (1 - scenario.promise) / 10);
  return Failures(scenario.segments, std::min(together.chance, 0.5), 0)
      .more_than(std::floor(margin * scenario.segments / together.share));
}

double risk_of(const Scenario& scenario, const Group& group, const GroupFailure& failure) {
  constexpr double kRounding = 1e-6;
  // Bad draws that come more often than this in a run average out like any other failure.
  constexpr double kMostDraws = 30;
  constexpr double kNegligible = 1e-12;
  if (group.target_layer == 0 || group.phones == 0) return 0;
  const double phones = std::max(1.0, std::round(group.phones * group.coverage));
  const double tries = phones * scenario.segments;
  const double most = std::min(std::floor(tries * (1 - scenario.promise) + kRounding), tries - 1);

  const double share = failure.together.share;
  double draws =
      share > 0 ? scenario.segments * std::min(failure.together.chance, failure.mean / share) : 0;
  if (draws > kMostDraws || share * phones < 1) draws = 0;
  const double mean = failure.mean - draws * share / scenario.segments;
  const double worst = std::max(failure.worst - failure.mean, 0.0) + mean;
  // A few phones may all have drawn bad seats. Failure that grows exponentially over the seats
  // has about this variance, of which one segment's tries already hold their share.
  const double seats = mean * (worst - mean) / 2;
  const Failures in_any_seats(tries, mean, seats / phones * (1 - 1.0 / scenario.segments));
  const Failures in_worst_seats(tries, worst, 0);

  double risk = 0;
  double chance = portable_exp(-draws);  // Of `count` bad draws, by Poisson's law.
  for (int count = 0; count <= draws || chance > kNegligible; chance *= draws / ++count) {
    const double left = std::floor(most - count * share * phones);
    risk += chance * std::min(in_any_seats.more_than(left), in_worst_seats.more_than(left));
  }
  return std::min(risk, 1.0);
}

}  // namespace layercast::inline planner
