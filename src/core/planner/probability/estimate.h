// From a sample to a bound. Every sampled promise goes through here.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace layercast::inline planner {

// Of a chance of failure.
struct Estimate {
  // The variances of independent samples add up, and not their margins.
  void add(const Estimate& other, double weight) {
    mean += weight * other.mean;
    variance += weight * weight * other.variance;
    one_failure = std::max(one_failure, weight * other.one_failure);
  }

  // Its 99.9% holds for a whole search, which looks at larger and larger samples and tries plan
  // after plan until one passes. By the union bound, each of 16 looks in each of 1,000 attempts may
  // err with a chance of 6e-8. More phones or groups take no share of it: a plan passes only if the
  // one that truly fails does.
  //
  // That is 5.3 standard errors of a normal mean. A sample with few failures is not normal, and may
  // hide 17 more, since e^-17 is as unlikely.
  double bound() const { return mean + 5.3 * std::sqrt(variance) + 17 * one_failure; }

  double mean = 0;
  double variance = 0;
  // What one more failing path would add.
  double one_failure = 0;
};

// Independent parts of a sum. Neighbours are alike, so their differences give its variance.
class Rounds {
 public:
  explicit Rounds(std::size_t rounds) : sums_(rounds) {}

  void add(std::size_t round, double failure) {
    squares_ -= squares_beside(round);
    sums_[round] += failure;
    squares_ += squares_beside(round);
    all_ += failure;
  }

  Estimate estimate(double one_failure) const {
    const auto rounds = static_cast<double>(sums_.size());
    return {all_, std::max(squares_, 0.0) * rounds / std::max(rounds - 1, 1.0), one_failure};
  }

 private:
  double squares_beside(std::size_t round) const {
    const double before = round > 0 ? sums_[round] - sums_[round - 1] : 0;
    const double after = round + 1 < sums_.size() ? sums_[round] - sums_[round + 1] : 0;
    return (before * before + after * after) / 2;
  }

  std::vector<double> sums_;
  double all_ = 0;
  double squares_ = 0;
};

}  // namespace layercast::inline planner
