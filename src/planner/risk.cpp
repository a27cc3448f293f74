#include "planner/risk.h"

#include <algorithm>
#include <cmath>

#include "base/portable_math.h"
#include "planner/chance.h"

namespace layercast {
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

double risk_of(const Scenario& scenario, const Group& group, double mean_failure,
               double worst_failure) {
  constexpr double kRounding = 1e-6;
  if (group.target_layer == 0 || group.phones == 0 || mean_failure <= kLeastChance) return 0;
  if (mean_failure >= 1 - kLeastChance) return 1;
  worst_failure = std::clamp(worst_failure, mean_failure, 1 - kLeastChance);
  const double phones = std::max(1.0, std::round(group.phones * group.coverage));
  const double tries = phones * scenario.segments;
  const double most = std::min(std::floor(tries * (1 - scenario.promise) + kRounding), tries - 1);

  // A few phones may all have drawn bad seats. Failure that grows exponentially over the seats
  // has about this variance, of which one segment's tries already hold their share.
  const double seats = mean_failure * (worst_failure - mean_failure) / 2;
  const double shared = seats / phones * (1 - 1.0 / scenario.segments);
  return std::min(Failures(tries, mean_failure, shared).more_than(most),
                  Failures(tries, worst_failure, 0).more_than(most));
}

}  // namespace layercast
