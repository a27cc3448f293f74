#include "core/coding/codes/rank_odds.h"

#include <algorithm>
#include <map>

#include "core/base/chance.h"
#include "core/base/portable_math.h"

namespace layercast::inline coding {
namespace {

// No plan turns on a chance as small as this.
constexpr double kNegligible = 1e-12;
constexpr double kLogNegligible = -35;
// Past this many spare rows, a phone's odds are taken to get no better.
constexpr std::uint32_t kMostSpare = 1 << 14;

}  // namespace

RankOdds::RankOdds(Field field, double density)
    : order_(static_cast<double>(field)),
      density_(density),
      likeliest_(density == 1 ? 1 / order_ : std::max(1 - density, density / (order_ - 1))),
      weights_(1) {}

RankOdds& RankOdds::of(const RandomCode& code) {
  thread_local std::map<std::pair<Field, double>, RankOdds> by_code;
  return by_code.try_emplace({code.field, code.density}, code.field, code.density).first->second;
}

double RankOdds::look_up(std::uint32_t unknowns, std::uint32_t spare) {
  if (unknowns >= known_.size()) known_.resize(unknowns + 1);
  std::vector<float>& known = known_[unknowns];
  if (known.empty()) {
    std::uint32_t enough = 0;
    while (enough < kMostSpare && work_out(unknowns, enough) > 0) enough += 4 + enough / 2;
    known.assign(enough + 1, -1);
  }
  spare = std::min<std::size_t>(spare, known.size() - 1);
  if (known[spare] < 0) known[spare] = static_cast<float>(work_out(unknowns, spare));
  return known[spare];
}

double RankOdds::work_out(std::uint32_t unknowns, std::uint32_t spare) {
  double failure = density_ < 1 ? over_circuits(unknowns, unknowns + spare) : 1;
  if (failure > whole_power(likeliest_, spare + 1)) {
    failure = std::min(failure, row_by_row(unknowns, spare));
  }
  return failure > kNegligible ? failure : 0;
}

// 1 - prod(j = spare + 1 .. rows) (1 - likeliest^j): exact for dense rows, and the bound of
// Bloemer, Karp and Welzl for sparse ones.
double RankOdds::row_by_row(std::uint32_t unknowns, std::uint32_t spare) const {
  double failure = 0;
  double dependent = whole_power(likeliest_, spare + 1);
  for (std::uint32_t column = 0; column < unknowns && dependent > failure * kNegligible; ++column) {
    failure = either(failure, dependent);
    dependent *= likeliest_;
  }
  return failure;
}

// Khan and Chatzigeorgiou bound failure by the expected number of vectors that all rows are
// orthogonal to. Over GF(256) that counts two empty columns 257 times. So count only minimal
// dependent sets of columns: a column that is empty, whose chance is exact, and sets of w >= 2,
// whose rank of w - 1 takes at least as many rows that meet them.
double RankOdds::over_circuits(std::uint32_t unknowns, std::uint32_t rows) {
  extend_weights(rows);
  const bool falling = density_ * order_ < order_ - 1;
  const double log_order = portable_log(order_);
  double failure = any_of(whole_power(1 - density_, rows), unknowns);
  for (std::uint32_t w = 2; w <= unknowns && failure < 1; ++w) {
    const Weight& weight = weights_[w];
    // There are fewer than q^unknowns vectors, and no heavier one is likelier to be killed.
    if (falling && unknowns * log_order + rows * weight.log_killed < kLogNegligible) break;
    double log_sets = log_choose(unknowns, w) + weight.log_vectors + rows * weight.log_killed;
    if (log_sets < kLogNegligible) continue;

    // The binomial tail P(at least w - 1 rows meet the set), under a geometric series.
    const std::uint32_t met = w - 1;
    const double next = (rows - met) * weight.touched / ((met + 1) * (1 - weight.touched));
    double series = 1;
    if (next < 1) {
      const double log_first =
          log_choose(rows, met) + met * weight.log_touched + (rows - met) * weight.log_untouched;
      if (log_sets + log_first < kLogNegligible) continue;
      series = std::min(1.0, portable_exp(log_first) / (1 - next));
    }
    failure += portable_exp(log_sets) * series;
  }
  return failure;
}

void RankOdds::extend_weights(std::uint32_t most) {
  for (auto w = static_cast<std::uint32_t>(weights_.size()); w <= most; ++w) {
    const double drift = whole_power(1 - density_ * order_ / (order_ - 1), w);
    const double killed = 1 / order_ + (1 - 1 / order_) * drift;
    const double untouched = std::clamp(whole_power(1 - density_, w) / killed, kNegligible, 1.0);
    weights_.push_back({.log_factorial = weights_.back().log_factorial + portable_log(w),
                        .log_vectors = (w - 1) * portable_log(order_ - 1),
                        .log_killed = portable_log(killed),
                        .touched = 1 - untouched,
                        .log_touched = portable_log(1 - untouched),
                        .log_untouched = portable_log(untouched)});
  }
}

double RankOdds::log_choose(std::uint32_t n, std::uint32_t k) const {
  return weights_[n].log_factorial - weights_[k].log_factorial - weights_[n - k].log_factorial;
}

}  // namespace layercast::inline coding
