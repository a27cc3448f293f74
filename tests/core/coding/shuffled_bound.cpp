#include "core/coding/shuffled_bound.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <deque>
#include <limits>
#include <map>
#include <numbers>
#include <numeric>
#include <optional>

#include "core/scenario/limits.h"

namespace layercast {
namespace {

// Rarer counts are left out, and the bound pays far more than their chances.
constexpr double kNegligible = 1e-21;
constexpr double kPaidForThose = 2e-14;
// A share of each sum, for rounding and for the null vectors that are left out.
constexpr double kRounding = 1e-8;
// The values of t, falling.
constexpr std::array kLeastWeights{256, 128, 64, 40, 24, 16, 10, 7, 5, 3, 2, 1};

struct Shape {
  int sources;
  int weight;
  int deck_rows;
  int xor_rows;
  int dense_rows;
};

// Values for the counts from `low` on.
struct Window {
  int high() const { return low + static_cast<int>(values.size()) - 1; }
  double operator[](int count) const { return values[count - low]; }

  int low = 0;
  std::vector<double> values{1};
};

// How many of the `marked` are among `drawn` of `all`.
Window hypergeometric(int all, int marked, int drawn) {
  const auto rise = [&](double i) {
    return (marked - i) * (drawn - i) / ((i + 1) * (all - marked - drawn + i + 1));
  };
  const int least = std::max(0, drawn + marked - all);
  const int most = std::min(drawn, marked);
  int low = std::clamp(static_cast<int>(1.0 * drawn * marked / all), least, most);
  int high = low;
  std::deque<double> weights{1};
  while (low > least && weights.front() > kNegligible)
    weights.push_front(weights.front() / rise(--low));
  while (high < most && weights.back() > kNegligible)
    weights.push_back(weights.back() * rise(high++));
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= sum;
  return {low, {weights.begin(), weights.end()}};
}

double log_choose(int n, int i) {
  static const std::vector<long double> factorials = [] {
    std::vector<long double> logs(kMaxBudget + 1);
    for (std::size_t j = 2; j < logs.size(); ++j) logs[j] = logs[j - 1] + std::log(1.0L * j);
    return logs;
  }();
  return static_cast<double>(factorials[n] - factorials[i] - factorials[n - i]);
}

// f(a, i): the chance that each of i rows of one deck has an even number of a given sources.
class Deck {
 public:
  Deck(int sources, int weight, int most_a, int low, int high)
      : sources_(sources), low_(low), row_{1}, logs_(high - low + 1) {
    for (int j = 0; j < std::min(weight, most_a); ++j)
      row_.push_back(row_.back() * (weight - j) / (j + 1));
    Counts rest{1};
    for (int a = 0; a < most_a; ++a)
      rest.push_back(rest.back() * std::max(sources - high * weight - a, 0) / (a + 1));
    fill(with_rows(rest, low, kEven), low, high);
  }

  double log_f(int a, int i) const { return logs_[i - low_][a]; }

 private:
  // The sets of each size. They number up to 2^10,000.
  using Counts = std::vector<long double>;
  static_assert(std::numeric_limits<long double>::max_exponent > kMaxLayerPackets);
  static constexpr int kAny = 1;
  static constexpr int kEven = 2;

  Counts with_rows(Counts sets, int rows, int step) const {
    for (; rows > 0; --rows) {
      for (std::size_t a = sets.size(); a-- > 0;) {
        long double sum = 0;
        for (std::size_t j = 0; j <= std::min(a, row_.size() - 1); j += step)
          sum += row_[j] * sets[a - j];
        sets[a] = sum;
      }
    }
    return sets;
  }

  // `sets` has `low` even rows, and lacks the sources of `high - low` rows.
  void fill(const Counts& sets, int low, int high) {
    if (low == high) {
      for (int a = 0; a < std::ssize(sets); ++a) {
        int twos = 0;
        const auto fraction = static_cast<double>(std::frexp(sets[a], &twos));
        logs_[low - low_].push_back(std::log(fraction) + twos * std::numbers::ln2 -
                                    log_choose(sources_, a));
      }
      return;
    }
    const int middle = std::midpoint(low, high);
    fill(with_rows(sets, high - middle, kAny), low, middle);
    fill(with_rows(sets, middle + 1 - low, kEven), middle + 1, high);
  }

  int sources_;
  int low_;
  Counts row_;
  std::vector<std::vector<double>> logs_;
};

// 2^m G(a, m), which is e^log_scale times the window's value at m.
struct NullChances {
  double log_scale = 0;
  Window by_heard;
};

// G(a, m): the chance that each of m heard XOR rows has an even number of a given sources.
class Decks {
 public:
  Decks(const Shape& shape, int most_a, int low, int high)
      : shape_(shape),
        low_(low),
        high_(high),
        odds_((low + high + 1.0) / (2 * shape.xor_rows - low - high + 1)),
        whole_(deck_of(shape.deck_rows, most_a)),
        last_(deck_of(shape.xor_rows % shape.deck_rows, most_a)) {}

  // Nothing if 2^m G(a, m) is surely below e^log_least throughout.
  std::optional<NullChances> null_chances(int a, double log_least) {
    // Any tilt gives the same result. This one keeps the numbers near 1.
    const double tilt =
        std::log1p(std::max(std::pow(1 - 2.0 * a / shape_.sources, shape_.weight), 0.0));
    const int decks = shape_.xor_rows / shape_.deck_rows;
    const Part whole = part_of(whole_, shape_.deck_rows, a, tilt);
    Part all = part_of(last_, shape_.xor_rows % shape_.deck_rows, a, tilt);
    const double log_sum = all.log_scale + decks * whole.log_scale;
    const auto log_factor = [&](int m) {
      return log_sum + m * tilt - log_binomial(shape_.xor_rows, m);
    };
    const double most = std::max(log_factor(low_), log_factor(high_));  // It is convex.
    if (most < log_least) return std::nullopt;
    Part power = whole;
    for (int left = decks; left > 0; left /= 2) {
      if (left % 2 == 1) all = joined(all, power);
      if (left > 1) power = joined(power, power);
    }
    NullChances chances{log_factor(std::midpoint(low_, high_)), all.by_heard};
    for (int m = low_; double& value : chances.by_heard.values)
      value = (value + kUnderflow) * std::exp(log_factor(m++) - chances.log_scale);
    return chances;
  }

 private:
  static constexpr double kUnderflow = 1e-280;

  // Some rows, as if each were heard by itself: the chance that i are, times that of their being
  // even.
  struct Part {
    int rows = 0;
    double log_scale = 0;
    Window by_heard;
  };

  // How many of so many rows may be heard.
  std::pair<int, int> range_of(int rows) {
    const auto [at, is_new] = ranges_.try_emplace(rows);
    if (is_new) {
      at->second = {hypergeometric(shape_.xor_rows, rows, low_).low,
                    hypergeometric(shape_.xor_rows, rows, high_).high()};
    }
    return at->second;
  }

  Deck deck_of(int rows, int most_a) {
    const auto [low, high] = range_of(std::min(rows, shape_.xor_rows));
    return {shape_.sources, shape_.weight, most_a, low, high};
  }

  double log_binomial(int rows, int heard) const {
    return log_choose(rows, heard) + heard * std::log(odds_) - rows * std::log1p(odds_);
  }

  Part part_of(const Deck& deck, int rows, int a, double tilt) {
    rows = std::min(rows, shape_.xor_rows);
    const auto [low, high] = range_of(rows);
    std::vector<double> values;
    for (int i = low; i <= high; ++i)
      values.push_back(log_binomial(rows, i) + deck.log_f(a, i) + i * (std::numbers::ln2 - tilt));
    const double most = std::max(std::ranges::max(values), -1e6);
    double sum = 0;
    for (double& value : values) sum += value = std::exp(value - most) + kUnderflow;
    for (double& value : values) value /= sum;
    return {rows, most + std::log(sum), {low, values}};
  }

  Part joined(const Part& one, const Part& other) {
    const int rows = one.rows + other.rows;
    const auto [low, high] = range_of(rows);
    std::vector<double> sums(high - low + 1);
    for (int i = one.by_heard.low; i <= one.by_heard.high(); ++i) {
      const double first = one.by_heard[i];
      const int last = std::min(other.by_heard.high(), high - i);
      for (int j = std::max(other.by_heard.low, low - i); j <= last; ++j)
        sums[i + j - low] += first * other.by_heard[j];
    }
    return {rows, 0, {low, sums}};
  }

  Shape shape_;
  int low_;
  int high_;
  double odds_;
  std::map<int, std::pair<int, int>> ranges_;
  Deck whole_;
  Deck last_;
};

// No less than 2^-n.
double half_to(int n) {
  return std::bit_cast<double>(std::uint64_t{1023U - std::min(n, 1000)} << 52);
}

// phi(n): the most that h dense rows fail at a nullity of n.
double dense_failure(int n, int h) {
  constexpr std::array kBelow{0x1p0, 0x1p-8, 0x1p-16, 0x1p-24, 0x1p-32, 0x1p-40, 0x1p-48};
  return n <= 0 ? 0 : n > h ? 1 : kBelow[std::min(h - n, 6)] / 255;
}

// Dense rows next to never fail at a lower nullity than this, nor can one below t be counted.
int least_counted(int t, int h) { return std::max(t, h - 5); }

// The largest phi(n) 2^h / B(n, t), for t <= h + 1. Beyond n = h + 1 it falls.
double price_of_vector(int t, int h) {
  double most = 0;
  for (int n = least_counted(t, h); n <= h + 1; ++n) {
    double heavy = 0;
    for (int j = t; j <= n; ++j) heavy += std::exp(log_choose(n, j) - n * std::numbers::ln2);
    most = std::max(most, std::ldexp(dense_failure(n, h), h - n) / heavy);
  }
  return most;
}

class Bound {
 public:
  explicit Bound(const Shape& shape) {
    const int repairs = shape.xor_rows + shape.dense_rows;
    for (int x = 0; x <= std::min<int>(kLawSpare, repairs); ++x)
      lost_.push_back(hypergeometric(shape.sources + repairs, shape.sources, repairs - x));
    low_ = shape.xor_rows;
    for (int x = 0; x < std::ssize(lost_); ++x) {
      most_lost_ = std::max(most_lost_, lost_[x].high());
      for (int heard = lost_[x].low + x; heard <= lost_[x].high() + x; ++heard) {
        if (dense_.contains(heard)) continue;
        const Window& dense = dense_[heard] = hypergeometric(repairs, shape.dense_rows, heard);
        low_ = std::min(low_, heard - dense.high());
        high_ = std::max(high_, heard - dense.low);
      }
    }
    Decks decks(shape, most_lost_, low_, high_);
    for (int a = 0; a <= most_lost_; ++a) {
      // C(e, a) 2^-e rises up to e = 2 a, and then falls.
      const int e = std::clamp(2 * a, lost_.back().low, most_lost_);
      null_.push_back(decks.null_chances(a, std::log(kNegligible) - log_share(e, a)));
    }
  }

  // For each number of spare packets that can be heard.
  std::vector<double> failures() {
    std::vector<double> sums(lost_.size(), kPaidForThose);
    for (int e = 1; e <= most_lost_; ++e) {
      std::optional<Moments> moments;
      for (int x = 0; x < std::ssize(lost_); ++x) {
        if (e < lost_[x].low || e > lost_[x].high()) continue;
        if (!moments) moments = moments_of(e);
        const Window& dense = dense_[e + x];
        for (int h = dense.low; h <= dense.high(); ++h)
          sums[x] += lost_[x][e] * dense[h] * failure(*moments, e, x, h);
      }
    }
    return sums;
  }

 private:
  // Z_t(e, m) 2^(m - e), for each t and then by m.
  using Moments = std::array<std::vector<double>, kLeastWeights.size()>;

  static double log_share(int e, int a) { return log_choose(e, a) - e * std::numbers::ln2; }

  Moments moments_of(int e) const {
    Moments moments;
    std::vector<double> sums(high_ - low_ + 1, e * kNegligible);
    int a = e;
    for (std::size_t i = 0; i < moments.size(); ++i) {
      for (; a >= kLeastWeights[i]; --a) {
        if (!null_[a]) continue;
        const double factor = std::exp(std::max(log_share(e, a) + null_[a]->log_scale, -700.0));
        const std::vector<double>& values = null_[a]->by_heard.values;
        for (std::size_t m = 0; m < sums.size(); ++m) sums[m] += factor * values[m];
      }
      moments[i] = sums;
    }
    return moments;
  }

  double failure(const Moments& moments, int e, int x, int h) {
    const auto [at, is_new] = prices_.try_emplace(h);
    std::array<double, kLeastWeights.size()>& prices = at->second;
    for (std::size_t i = 0; is_new && i < prices.size(); ++i)
      prices[i] = price_of_vector(kLeastWeights[i], h);
    const int m = e + x - h;
    // The null vectors of weight t and more, over 2^h.
    const double over = (1 + kRounding) * half_to(x);
    const auto vectors = [&](std::size_t i) { return moments[i][m - low_] * over; };
    const int least = std::max(h - x, 0);
    const double sure = half_to(h - least);
    const double more =
        vectors(moments.size() - 1) + half_to(h) - sure * (1 - kRounding * (least > 0));
    double best = std::min(dense_failure(e, h), dense_failure(least, h) + more / (2 - sure));
    for (std::size_t i = 0; i < prices.size(); ++i) {
      if (kLeastWeights[i] <= h + 1)
        best = std::min(best, dense_failure(least_counted(kLeastWeights[i], h) - 1, h) +
                                  vectors(i) * prices[i]);
    }
    return best;
  }

  int most_lost_ = 0;
  int low_ = 0;
  int high_ = 0;
  std::vector<Window> lost_;                      // Source packets, by the spare packets heard.
  std::map<int, Window> dense_;                   // Rows heard, by the repair packets heard.
  std::vector<std::optional<NullChances>> null_;  // By a.
  std::map<int, std::array<double, kLeastWeights.size()>> prices_;  // By h.
};

Shape shape_of(const LayerAllocation& layer) {
  const auto& code = std::get<ShuffledCode>(layer.code);
  return {static_cast<int>(layer.source_packets), static_cast<int>(code.weight),
          static_cast<int>(rows_in_deck(layer.source_packets, code.weight)),
          static_cast<int>(layer.packets - layer.source_packets - code.globals),
          static_cast<int>(code.globals)};
}

}  // namespace

double chance_of_even_rows(const LayerAllocation& layer, int sources, int rows) {
  const NullChances chances =
      Decks(shape_of(layer), sources, rows, rows).null_chances(sources, -1e9).value();
  return std::exp(chances.log_scale) * chances.by_heard[rows] * half_to(rows);
}

std::vector<double> proven_failures(const LayerAllocation& layer) {
  std::vector<double> bounds = Bound(shape_of(layer)).failures();
  // Another packet cannot lower the rank.
  std::partial_sum(bounds.begin(), bounds.end(), bounds.begin(), std::ranges::min);
  return bounds;
}

double bound_over_law(const LayerAllocation& layer) {
  double worst = 0;
  for (int spare = 0; const double bound : proven_failures(layer)) {
    const double law = layer.failure_by_count(spare++);
    if (std::isnan(bound)) return std::numeric_limits<double>::infinity();
    if (law < 1) worst = std::max(worst, bound / law);
  }
  return worst;
}

}  // namespace layercast
