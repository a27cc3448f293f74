#include "core/channel/radio/propagation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "core/base/portable_math.h"
#include "core/channel/radio/true_fades.h"

namespace layercast::inline channel {
namespace {

// The BLER is a half so far below the SINR for 10%, and 90% twice as far below.
constexpr double kToHalfDb = 0.26;
constexpr double kNever = 1e-9;

// The table's margins, on either side of 0.
constexpr double kGridDb = 0.1;
constexpr int kGridSteps = 800;

double periods_per_ms(const Fading& fading) {
  return std::min(fading.doppler_hz, Fading::kFastestHz) / 1000;
}

// A logistic curve in dB.
double unfaded_loss(double margin_db) {
  const double loss = 1 / (1 + 9 * portable_exp(portable_log(9) * margin_db / kToHalfDb));
  return std::min(loss, 1 - loss) < kNever ? std::floor(loss + 0.5) : loss;
}

struct PoissonRace {
  double wins = 0;
  double ties = 0;
};

// How a Poisson count of mean y compares with one of mean k. It is the greater with chance
// 1 - Q1(sqrt(2k), sqrt(2y)) for Marcum's Q, and the same with chance exp(-k - y) I0(2 sqrt(ky)).
PoissonRace race(double y, double k) {
  constexpr double kSureToWin = 600;
  if (y > kSureToWin) return {.wins = 1};
  PoissonRace sum;
  double own = portable_exp(-y);
  double other = portable_exp(-k);
  double other_is_less = 0;
  for (int count = 0; count <= y || own > 1e-17 * sum.wins; ++count) {
    sum.wins += own * other_is_less;
    sum.ties += own * other;
    other_is_less += other;
    own *= y / (count + 1);
    other *= k / (count + 1);
  }
  return sum;
}

double blurred_k(const Fading& fading) {
  // The BLER curve blurs a threshold as much as fading of this factor would.
  constexpr double kCurveAsRicianK = 800;
  return fading.rician_k / (1 + fading.rician_k / kCurveAsRicianK);
}

// Rice's distribution and level-crossing rate, at so many dB below the mean.
Fades fades_below(double depth_db, double k) {
  const double level = (k + 1) * portable_exp(-depth_db * std::numbers::ln10 / 10);
  const PoissonRace odds = race(level, k);
  return {odds.wins, std::sqrt(2 * std::numbers::pi * level) * odds.ties};
}

// The inverse of the distribution of a drift's steps.
class GaussianSteps {
 public:
  GaussianSteps() {
    double sum = 0;
    for (int step = -SlowDrift::kMostSteps; double& chance : up_to_) {
      const double deviations = 1.0 * step++ / SlowDrift::kStepsInDeviation;
      chance = sum += portable_exp(-deviations * deviations / 2);
    }
    for (double& chance : up_to_) chance /= sum;
    for (int part = 0; part < kParts; ++part) {
      first_in_[part] =
          static_cast<int>(std::ranges::upper_bound(up_to_, 1.0 * part / kParts) - up_to_.begin());
    }
  }

  int at(double share) const {
    int index = first_in_[static_cast<int>(share * kParts)];
    while (up_to_[index] <= share) ++index;
    return index - SlowDrift::kMostSteps;
  }

 private:
  static constexpr int kParts = 2048;

  std::array<double, 2 * SlowDrift::kMostSteps + 1> up_to_{};
  std::array<int, kParts> first_in_{};
};

}  // namespace

int SlowDrift::draw_step(Random& random) {
  static const GaussianSteps steps;
  return steps.at(random.uniform());
}

double Fading::ticks_per_ms() const { return 32 * periods_per_ms(*this); }

Fades true_fades(const Fading& fading, double margin_db) {
  return fades_below(margin_db + kToHalfDb, blurred_k(fading));
}

TwoStateChain Fading::chain_at(double margin_db) const {
  constexpr double kRareInPeriod = 0.05;
  const Fades fades = true_fades(*this, margin_db);
  TwoStateChain chain{.clock = TwoStateChain::Clock::kMilliseconds,
                      .bad_share = fades.share,
                      .forget_rate = ticks_per_ms()};
  if (std::min(fades.share, 1 - fades.share) < kNever) {
    chain.bad_share = std::floor(fades.share + 0.5);
    return chain;
  }
  const double crossings = periods_per_ms(*this) * fades.per_period;
  chain.forget_rate = std::min(chain.forget_rate, crossings / (fades.share * (1 - fades.share)));

  // A slowed chain has fewer fades, so a layer with nothing to spare would meet none too often.
  // Rare ones therefore begin as often as the BLER truly passes 10%, and keep their length.
  const double rare = kRareInPeriod * periods_per_ms(*this);
  const double slowed = chain.forget_rate * chain.bad_share;
  if (slowed >= rare) return chain;
  const Fades shallow = fades_below(margin_db, blurred_k(*this));
  const double begins =
      std::clamp(doppler_hz / 1000 * shallow.per_period / (1 - shallow.share), slowed, rare);
  chain.forget_rate = std::min(chain.forget_rate - slowed + begins, ticks_per_ms());
  chain.bad_share = begins / chain.forget_rate;
  return chain;
}

Propagation::Propagation(std::optional<Fading> fading, SlowDrift drift)
    : fading_(fading), drift_(drift) {
  if (!drifts()) return;
  constexpr double kDeviations = 5;
  const auto reach = static_cast<int>(kDeviations * drift.deviation_db / kGridDb);
  std::vector<double> weights;
  double all = 0;
  for (int step = -reach; step <= reach; ++step) {
    const double deviations = step * kGridDb / drift.deviation_db;
    all += weights.emplace_back(portable_exp(-deviations * deviations / 2));
  }
  std::vector<double> losses;
  for (int step = -kGridSteps - reach; step <= kGridSteps + reach; ++step)
    losses.push_back(loss_at(step * kGridDb));
  for (std::size_t first = 0; first + weights.size() <= losses.size(); ++first) {
    double sum = 0;
    for (std::size_t at = 0; at < weights.size(); ++at) sum += weights[at] * losses[first + at];
    mean_losses_.push_back(sum / all);
  }
}

double Propagation::loss_at(double margin_db) const {
  return fading_ ? fading_->chain_at(margin_db).bad_share : unfaded_loss(margin_db);
}

double Propagation::mean_loss_at(double margin_db) const {
  if (!drifts()) return loss_at(margin_db);
  const double place = std::clamp(margin_db / kGridDb + kGridSteps, 0.0, 2.0 * kGridSteps);
  const std::size_t below = std::min(static_cast<std::size_t>(place), mean_losses_.size() - 2);
  return std::lerp(mean_losses_[below], mean_losses_[below + 1],
                   place - static_cast<double>(below));
}

}  // namespace layercast::inline channel
