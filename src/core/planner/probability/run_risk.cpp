#include "core/planner/probability/run_risk.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>

#include "core/base/portable_math.h"
#include "core/planner/probability/chance.h"
#include "core/scenario/moves.h"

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

// P(X > x) for a gamma variable, by Wilson and Hilferty's cube root and the normal tail of
// Borjesson and Sundberg (1979), which is good to 0.3% of itself.
double gamma_tail(double x, double mean, double variance) {
  const double spread = variance / (9 * mean * mean);
  const double z = (portable_exp(portable_log(x / mean) / 3) - 1 + spread) / std::sqrt(spread);
  const double tail = portable_exp(-z * z / 2) / std::sqrt(2 * std::numbers::pi) /
                      (0.661 * std::abs(z) + 0.339 * std::sqrt(z * z + 5.51));
  return z > 0 ? tail : 1 - tail;
}

// The number of failures in `tries` tries. The tries share one chance of failure, which is itself
// drawn with this mean and variance (a beta-binomial), or fixed if the variance is 0.
class Failures {
 public:
  Failures(double tries, double mean, double variance)
      : tries_(tries),
        mean_(mean),
        contagion_(variance / std::max(mean * (1 - mean) - variance, variance / kMostContagion)) {
    if (!(contagion_ * tries >= kLeastSpread)) contagion_ = 0;
  }

  // Sums the side of `most` that lies away from the mean, where the terms die out.
  double more_than(double most) const {
    if (most < 0 || mean_ >= 1 - kLeastChance) return 1;
    if (most >= tries_ || mean_ <= kLeastChance) return 0;
    const double variance =
        tries_ * mean_ * (1 - mean_) * (1 + tries_ * contagion_) / (1 + contagion_);
    if (variance > kSmoothVariance && contagion_ < mean_ / 4) {
      return gamma_tail(most + 0.5, tries_ * mean_, variance);
    }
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
  static constexpr double kSmoothVariance = 2500;
  static constexpr double kLeastSpread = 1e-3;
  static constexpr double kMostContagion = 100;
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

// Failures that come in large lumps, as a compound Poisson sum on a grid up to what the run allows.
class Lumps {
 public:
  static constexpr std::size_t kBins = 128;

  // One failure more than `most` breaks the promise.
  explicit Lumps(double most) : bin_((most + 1) / kBins) {}

  // Smaller lumps would be blurred by the grid.
  bool takes(double size) const { return size >= 2 * bin_ && size > 1; }

  // So many are expected in the run. They are shared between two bins, which keeps their mean.
  void add(double expected, double size) {
    const double place = std::min<double>(size / bin_, kBins);
    const auto bin = static_cast<std::size_t>(place);
    if (bin > 0) rates_[bin] += expected * (1 - (place - bin));
    rates_[bin + 1] += expected * (place - bin);
  }

  // The chance that the lumps and `others` together exceed `most`, by Panjer's recursion.
  double more_than(double most, const auto& others) const {
    constexpr double kNegligible = 1e-12;
    double all = 0;
    for (const double rate : rates_) all += rate;
    std::array<double, kBins> chances{portable_exp(-all)};
    double within = 0;
    double risk = 0;
    for (std::size_t bin = 0; bin < kBins; ++bin) {
      for (std::size_t size = 1; size <= bin; ++size) {
        chances[bin] += rates_[size] * size * chances[bin - size] / bin;
      }
      within += chances[bin];
      if (chances[bin] > kNegligible) risk += chances[bin] * others(std::floor(most - bin * bin_));
    }
    return std::min(risk + (all > 0 ? std::max(1 - within, 0.0) : 0), 1.0);
  }

 private:
  double bin_;
  std::array<double, kBins + 2> rates_{};
};

// Failures that overlap in time repeat even where the channel remembers nothing.
Repeat bounded(Repeat repeat) {
  constexpr double kMost = 0.999;
  const double next = std::clamp(repeat.next, 0.0, kMost);
  return {next, std::clamp(repeat.memory, next, kMost)};
}

// How many times the variance of a sum over the segments exceeds that of independent ones.
double variance_factor(Repeat repeat, double segments) {
  const auto [next, memory] = bounded(repeat);
  const double cut_off = (1 - whole_power(memory, segments)) / (1 - memory) / segments;
  return 1 + 2 * next * (1 - cut_off) / (1 - memory);
}

// Shares `failures` among the phones as the sample does. The few phones that miss far more than the
// mean become lumps, and add to `in_lumps`. Returns the others' variance over their mean, or 1.
double add_unlucky_phones(std::span<const float> sample, double failures, Lumps& lumps,
                          double& in_lumps) {
  constexpr double kFarMore = 4;
  const auto phones = static_cast<double>(sample.size());
  const double all = std::accumulate(sample.begin(), sample.end(), 0.0);
  double sum = 0;
  double squares = 0;
  for (const double misses : sample) {
    if (misses > kFarMore * all / phones && lumps.takes(misses)) {
      lumps.add(failures / all, misses);
      in_lumps += failures / all * misses;
    } else {
      sum += misses;
      squares += misses * misses;
    }
  }
  return sum > 0 ? std::max(squares / sum - sum / phones, 1.0) : 1;
}

// For so many judged phones, all through a run of so many segments.
double risk_among(double phones, double in_run, double promise, const GroupFailure& failure) {
  constexpr double kRounding = 1e-6;
  constexpr double kRareLength = 1e-6;
  // Segments that are shed come off what the run allows.
  const double shed = std::round(failure.shed * in_run);
  const double segments = in_run - shed;
  const double tries = phones * segments;
  const double allowed = phones * (in_run * (1 - promise) - shed);
  const double most = std::min(std::floor(allowed + kRounding), tries - 1);
  if (most < 0) return 1;

  // A clump lasts a geometric number of segments, with the same sum of correlations. Large ones are
  // lumps, and the rest add variance.
  Lumps lumps(most);
  double in_lumps = 0;
  double clump_variance = 0;
  for (const Clump& clump : failure.clumps) {
    const auto [next, memory] = bounded(clump.repeat);
    const double repeat = next / (1 - memory + next);
    const double starts = segments * failure.mean * clump.fraction / clump.share * (1 - repeat);
    // How many phones it takes is itself a matter of chance. Two sizes match a binomial's mean,
    // variance and skew (Gauss's rule).
    const double skew = (1 - 2 * clump.share) / 2;
    const double reach = std::sqrt(skew * skew + phones * clump.share * (1 - clump.share));
    double lasts_as_long = 1;
    for (double length = 1; length <= segments && lasts_as_long > kRareLength; ++length) {
      const double expected = starts * lasts_as_long * (length < segments ? 1 - repeat : 1);
      const double size = clump.share * phones * length;
      if (lumps.takes(size)) {
        for (const double side : {-reach, reach})
          lumps.add(expected * (1 - skew / side) / 2, std::max(size + (skew + side) * length, 0.0));
        in_lumps += expected * size;
      } else {
        clump_variance += expected * size * size;
      }
      lasts_as_long *= repeat;
    }
  }

  double factor = variance_factor(failure.repeat, segments);
  const bool knows_misses =
      std::ranges::any_of(failure.misses, [](float misses) { return misses >= 1; });
  if (knows_misses)
    factor = add_unlucky_phones(failure.misses, failure.mean * tries - in_lumps, lumps, in_lumps);

  const double mean = std::max(failure.mean - in_lumps / tries, 0.0);
  const double worst = std::max(failure.worst - failure.mean, 0.0) + mean;
  // As the variance of a chance of failure that all tries share.
  const auto spread_at = [&](double chance) {
    const double extra = tries * chance * (1 - chance) * (factor - 1) + clump_variance;
    return tries > 1 ? extra / (tries * (tries - 1)) : 0;
  };
  // A few phones may all have drawn bad seats. One segment's tries already hold their share of
  // that.
  const double seats =
      knows_misses ? 0 : failure.unevenness * mean * (worst - mean) / phones * (1 - 1 / segments);
  const Failures in_any_seats(tries, mean, spread_at(mean) + seats);
  const Failures in_worst_seats(tries, worst, spread_at(worst));
  return lumps.more_than(most, [&](double left) {
    return std::min(in_any_seats.more_than(left), in_worst_seats.more_than(left));
  });
}

// A move weighs the segments unevenly. Bad seats then tell most among the phones that stay for the
// whole run, and a shared fade in the few segments that have the crowd.
double risk_as_sampled(const Scenario& scenario, const Group& group, const GroupFailure& failure) {
  if (group.target_layer == 0 || group.phones == 0) return 0;
  const auto risk_of = [&](double phones, double segments) {
    return risk_among(std::max(1.0, std::round(phones * group.coverage)), segments,
                      scenario.promise, failure);
  };
  const double mean = mean_phones(scenario, group);
  const double staying = risk_of(std::min<double>(group.phones, mean), scenario.segments);
  if (scenario.moves.empty()) return staying;
  const double crowded = std::round(effective_segments(scenario, group));
  return std::max(staying, risk_of(mean * scenario.segments / crowded, crowded));
}

}  // namespace

GroupFailure GroupFailure::scaled(double factor) const {
  GroupFailure result = *this;
  result.mean = std::min(mean * factor, 1.0);
  result.worst = std::min(worst * factor, 1.0);
  return result;
}

// Nothing tells how unseen spots share the failures. At worst, as few phones as possible have them
// all, and each of those is as bad as the worst.
double run_risk(const Scenario& scenario, const Group& group, const GroupFailure& failure) {
  constexpr double kMostPhones = 1e4;
  const double sampled = risk_as_sampled(scenario, group, failure);
  if (!failure.has_unseen_spots || failure.mean <= kLeastChance) return sampled;
  GroupFailure few = failure;
  few.misses.assign(static_cast<std::size_t>(std::min(failure.worst / failure.mean, kMostPhones)),
                    0);
  few.misses.front() = static_cast<float>(failure.worst * scenario.segments);
  return std::max(sampled, risk_as_sampled(scenario, group, few));
}

double risk_of_short_trace(double promise, double failure, double segments_seen) {
  const double seen = std::max(std::floor(segments_seen), 1.0);
  return 1 - Failures(seen, 1 - promise, 0).more_than(std::floor(failure * seen + 0.5));
}

}  // namespace layercast::inline planner
