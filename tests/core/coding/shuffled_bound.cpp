#include "core/coding/shuffled_bound.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <numbers>
#include <numeric>
#include <vector>

namespace layercast {
namespace {

constexpr int kSpare = kLawSpare;
// Smaller terms are left out, and the bound pays far more than their sum.
constexpr double kNegligible = 1e-19;
constexpr double kPaidForThose = 1e-14;

// How many of the `marked` are among `drawn` of `all`.
class Hypergeometric {
 public:
  Hypergeometric(int all, int marked, int drawn) {
    const auto rise = [&](double i) {
      return (marked - i) * (drawn - i) / ((i + 1) * (all - marked - drawn + i + 1));
    };
    const int least = std::max(0, drawn + marked - all);
    const int most = std::min(drawn, marked);
    low = high = std::clamp(static_cast<int>(1.0 * drawn * marked / all), least, most);
    while (low > least && weights_.front() > kNegligible)
      weights_.push_front(weights_.front() / rise(--low));
    while (high < most && weights_.back() > kNegligible)
      weights_.push_back(weights_.back() * rise(high++));
    sum_ = std::accumulate(weights_.begin(), weights_.end(), 0.0);
  }

  double chance(int count) const { return weights_[count - low] / sum_; }

  int low = 0;
  int high = 0;

 private:
  std::deque<double> weights_{1};
  double sum_ = 1;
};

class Bound {
 public:
  explicit Bound(const LayerAllocation& layer)
      : k_(layer.source_packets), w_(std::get<ShuffledCode>(layer.code).weight) {
    const int repairs = layer.packets - k_;
    for (int i = 1; i <= k_; ++i) log_factorial_.push_back(log_factorial_.back() + std::log(i));
    for (int x = 0; x <= std::min(kSpare, repairs); ++x) {
      const Hypergeometric& lost = lost_.emplace_back(layer.packets, k_, repairs - x);
      fewest_lost_ = std::min(fewest_lost_, lost.low);
      most_lost_ = std::max(most_lost_, lost.high);
    }
    for (int heard = fewest_lost_; heard <= std::min(most_lost_ + kSpare, repairs); ++heard) {
      const Hypergeometric& dense =
          dense_.emplace_back(repairs, std::get<ShuffledCode>(layer.code).globals, heard);
      fewest_dense_ = std::min(fewest_dense_, dense.low);
      most_dense_ = std::max(most_dense_, dense.high);
    }
    for (int a = 0; a <= most_lost_; ++a) b_.push_back(twice_even_overlap(a));
    for (int s = 0; s <= most_dense_ + kSpare + 1; ++s) q_.push_back(useless_row(s));
    for (int h = fewest_dense_; h <= most_dense_; ++h) tails_.push_back(tail_with(h));
  }

  // For each number of spare packets that can be heard.
  std::vector<double> failures() const {
    std::vector<double> sums(lost_.size(), kPaidForThose);
    for (int e = std::max(fewest_lost_, 1); e <= most_lost_; ++e) {
      const std::vector<double> moment = moments(e);
      for (int x = 0; x < std::ssize(lost_); ++x) {
        if (e < lost_[x].low || e > lost_[x].high) continue;
        const Hypergeometric& dense = dense_[e + x - fewest_lost_];
        double sum = 0;
        for (int h = dense.low; h <= dense.high; ++h) {
          const Tail& tail = tails_[h - fewest_dense_];
          sum += dense.chance(h) *
                 (h > e ? tail.v[e + x - h][kSpare + e - h]
                        : std::min(1.0, tail.v[x][kSpare] + moment[h - fewest_dense_] * tail.g[x]));
        }
        sums[x] += lost_[x].chance(e) * sum;
      }
    }
    return sums;
  }

 private:
  // With h dense rows: V_x(h + j) at [x][kSpare + j], and g(x).
  struct Tail {
    std::array<std::array<double, 2 * kSpare + 2>, kSpare + 1> v{};
    std::array<double, kSpare + 1> g{};
  };

  double log_choose(int n, int i) const {
    return log_factorial_[n] - log_factorial_[i] - log_factorial_[n - i];
  }

  double twice_even_overlap(int a) const {
    const Hypergeometric overlap(k_, a, w_);
    double even = kNegligible;
    for (int i = overlap.low + overlap.low % 2; i <= overlap.high; i += 2)
      even += overlap.chance(i);
    return 2 * even;
  }

  double useless_row(int s) const {
    double chance = 0;
    for (int i = std::max(w_ - s, 0); i <= std::min(w_, k_ - s); ++i)
      chance += std::exp(log_choose(k_ - s, i) - log_choose(k_, w_));
    return std::min(chance, 1.0);
  }

  Tail tail_with(int h) const {
    Tail tail;
    for (int x = 0; x <= kSpare; ++x) {
      double twos = 1;
      for (int j = std::max(x - kSpare, 1 - h); j <= kSpare + 1; ++j) {
        const int at = kSpare + j;
        const double q = q_[h + j];
        tail.v[x][at] = x == 0 ? std::min(std::ldexp(1.0 / 255, 8 * j), 1.0)
                               : q * tail.v[x - 1][at] + (1 - q) * tail.v[x - 1][at - 1];
        if (j > 0)
          tail.g[x] = std::max(tail.g[x], (tail.v[x][at] - tail.v[x][kSpare]) / ((twos *= 2) - 1));
      }
    }
    return tail;
  }

  // M(e, h) for each h up to e, with room for rounding.
  std::vector<double> moments(int e) const {
    std::vector<double> sums(tails_.size(), 1e-8 - 1);
    const int top = std::min(e, most_dense_);
    for (int a = 0; a <= e; ++a) {
      const double log_b = std::log(b_[a]);
      const double first = log_choose(e, a) - e * std::numbers::ln2 + (e - top) * log_b;
      if (first + std::max(log_b, 0.0) * (top - fewest_dense_) < std::log(kNegligible)) continue;
      double term = std::exp(std::max(first, -700.0));
      for (int h = top; h >= fewest_dense_; --h, term *= b_[a]) sums[h - fewest_dense_] += term;
    }
    return sums;
  }

  int k_;
  int w_;
  int fewest_lost_ = k_;
  int most_lost_ = 0;
  int fewest_dense_ = k_;
  int most_dense_ = 0;
  std::vector<double> log_factorial_{0};
  std::vector<Hypergeometric> lost_;   // Source packets, by the spare packets heard.
  std::vector<Hypergeometric> dense_;  // Rows heard, by the repair packets heard.
  std::vector<double> b_;
  std::vector<double> q_;
  std::deque<Tail> tails_;
};

}  // namespace

double bound_over_law(const LayerAllocation& layer) {
  double worst = 0;
  double bound = 1;  // Another packet cannot lower the rank.
  for (int spare = 0; const double failure : Bound(layer).failures()) {
    bound = std::min(bound, failure);
    const double law = layer.failure_by_count(spare++);
    if (law < 1) worst = std::max(worst, bound / law);
  }
  return worst;
}

}  // namespace layercast
