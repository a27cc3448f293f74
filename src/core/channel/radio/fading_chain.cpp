#include "core/channel/radio/fading_chain.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

#include "core/base/portable_math.h"
#include "core/channel/radio/fading_process.h"
#include "core/channel/slot_bits.h"

namespace layercast::inline channel {
namespace {

constexpr double kNever = 1e-9;

// Faster fading counted as 10 Hz.
double periods_per_ms(const Fading& fading) { return std::min(fading.doppler_hz, 10.0) / 1000; }

double ticks_per_ms(const Fading& fading) { return 32 * periods_per_ms(fading); }

struct Fades {
  double share = 0;
  double per_period = 0;
};

struct TickLimits {
  double bad_below = 0;
  double good_from = 0;
};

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

// Time is cut into cells with a stream each, also before the run. So the state at any moment needs
// only the few cells back to the last tick that settled it. A cell gives its ticks by rising
// number, so the first mostly shows that no fade begins there.
class FadeClock {
 public:
  FadeClock(TickLimits limits, double tick_ms, const Random& random)
      : random_(random), cell_ms_(kTicksInCell * tick_ms), limits_(limits) {}

  void walk(double from, double to, const auto& fade) {
    auto cell = static_cast<std::int64_t>(from / cell_ms_);
    if (time_in(cell, 0) > from) --cell;
    bool bad = is_bad_before(cell);
    double since = from - 1;
    for (; time_in(cell, 0) <= to; ++cell) {
      if (Random first = stream_of(cell); !bad && step_up(first) >= limits_.bad_below) continue;
      find_ticks(cell);
      for (const auto [time, turns_bad] : ticks_) {
        if (turns_bad == bad) continue;
        if (bad) fade(since, time);
        bad = turns_bad;
        since = time;
      }
    }
    if (bad) fade(since, to + 1);
  }

 private:
  static constexpr double kTicksInCell = 4;

  struct SettlingTick {
    double ms;
    bool turns_bad;
  };

  static double step_up(Random& random) { return quick_exponential(random) / kTicksInCell; }
  Random stream_of(std::int64_t cell) const {
    return random_.fork(static_cast<std::uint64_t>(cell));
  }
  double time_in(std::int64_t cell, double share) const {
    return (static_cast<double>(cell) + share) * cell_ms_;
  }

  // Those that settle the state, in the order of time.
  void find_ticks(std::int64_t cell) {
    constexpr std::size_t kAmple = 16;
    ticks_.clear();
    ticks_.reserve(kAmple);
    Random random = stream_of(cell);
    double number = step_up(random);
    while (number < 1) {
      const SettlingTick tick{time_in(cell, random.uniform()), number < limits_.bad_below};
      if (tick.turns_bad || number >= limits_.good_from) ticks_.push_back(tick);
      number += step_up(random);
    }
    std::ranges::sort(ticks_, {},
                      [](const SettlingTick& tick) { return std::pair(tick.ms, tick.turns_bad); });
  }

  bool is_bad_before(std::int64_t cell) {
    for (ticks_.clear(); ticks_.empty();) find_ticks(--cell);
    return ticks_.back().turns_bad;
  }

  Random random_;
  double cell_ms_;
  TickLimits limits_;
  std::vector<SettlingTick> ticks_;
};

}  // namespace

TwoStateChain fading_chain(const Fading& fading, double margin_db) {
  constexpr double kRareInPeriod = 0.05;
  const Fades fades = fades_below(margin_db + kToHalfDb, blurred_k(fading));
  TwoStateChain chain{.clock = TwoStateChain::Clock::kMilliseconds,
                      .bad_share = fades.share,
                      .forget_rate = ticks_per_ms(fading)};
  if (std::min(fades.share, 1 - fades.share) < kNever) {
    chain.bad_share = std::floor(fades.share + 0.5);
    return chain;
  }
  const double crossings = periods_per_ms(fading) * fades.per_period;
  chain.forget_rate = std::min(chain.forget_rate, crossings / (fades.share * (1 - fades.share)));

  // A slowed chain has fewer fades, so a layer with nothing to spare would meet none too often.
  // Rare ones therefore begin as often as the BLER truly passes 10%, and keep their length.
  const double rare = kRareInPeriod * periods_per_ms(fading);
  const double slowed = chain.forget_rate * chain.bad_share;
  if (slowed >= rare) return chain;
  const Fades shallow = fades_below(margin_db, blurred_k(fading));
  const double begins =
      std::clamp(fading.doppler_hz / 1000 * shallow.per_period / (1 - shallow.share), slowed, rare);
  chain.forget_rate = std::min(chain.forget_rate - slowed + begins, ticks_per_ms(fading));
  chain.bad_share = begins / chain.forget_rate;
  return chain;
}

void walk_fading_chain(const Fading& fading, double margin_db, const Random& random, double from_ms,
                       double to_ms, const std::function<void(double, double)>& fade) {
  const TwoStateChain chain = fading_chain(fading, margin_db);
  const double tick_ms = 1 / ticks_per_ms(fading);
  const double settles = chain.is_memoryless() ? 1 : chain.forget_rate * tick_ms;
  const double bad_below = settles * chain.bad_share;
  const TickLimits limits{bad_below, bad_below + std::max(1 - settles, 0.0)};
  if (limits.good_from <= 0) return;
  if (limits.bad_below >= 1) return fade(from_ms - 1, to_ms + 1);
  FadeClock(limits, tick_ms, random).walk(from_ms, to_ms, fade);
}

}  // namespace layercast::inline channel
