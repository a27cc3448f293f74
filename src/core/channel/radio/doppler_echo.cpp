#include "core/channel/radio/doppler_echo.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <utility>

#include "core/base/portable_math.h"

namespace layercast::inline channel {
namespace {

// A part of the power follows the field, whose correlation J0 is about
// cos(2 pi (x - 1/8)) / (pi sqrt(x)) at x Doppler periods. The rest follows the square of both.
struct Part {
  // To which J0 is raised.
  int power;
  // In periods: the zero of J0 after which the part's first echo rises.
  double first_echo;
  // The echoes' peaks lie on the sum over j >= 1 of scale exp(-32 x / 4^j) / 2^(power j).
  double scale;
  // The share of a peak that does not swing with the cosine.
  double steady;
  // The most that a threshold keeps of a small correlation. For the square, that is the maximum
  // of t^2 / (exp(t) - 1) over the thresholds t.
  double in_losses;
  // How often in a period the chain of a seat forgets its state, if it loses half its packets to
  // this part alone.
  double forget_rate;
};

constexpr Part kField{1, 0.8785, std::numbers::sqrt2, 0, 1, 2 * std::numbers::sqrt2};
constexpr Part kSquare{2, 0.3827, 4.495, 0.5, 0.648, 4.174};

// Bhaskara's approximation, which is good to 0.002 and the same on any CPU.
double cosine_of_turns(double turns) {
  const double off = std::abs(turns - std::round(turns));
  const double near = std::min(off, 0.5 - off);
  return std::copysign((1 - 16 * near * near) / (1 + 4 * near * near), 0.25 - off);
}

// The losses' correlation, summed over all pairs of packets in one pass.
double true_correlations(const Part& part, std::span<const double> ms, double doppler_hz) {
  constexpr int kTerms = 10;
  struct Phasor {
    double cosine = 0;
    double sine = 0;
  };
  const double periods_per_ms = doppler_hz / 1000;
  const auto packets = static_cast<double>(ms.size());
  const bool meets_peaks =
      (ms.back() - ms.front()) * periods_per_ms >= part.first_echo * (packets - 1);
  const auto phasor_at = [&](double periods) {
    const double turns = part.power * periods;
    return meets_peaks ? Phasor{1, 0}
                       : Phasor{cosine_of_turns(turns), cosine_of_turns(turns - 0.25)};
  };
  std::array<std::pair<Phasor, double>, kTerms> earlier{};
  double sum = packets;
  for (double last_ms = ms.front(); const double now_ms : ms) {
    const Phasor own = phasor_at(now_ms * periods_per_ms);
    const Phasor lagging = phasor_at(now_ms * periods_per_ms - 0.125);
    double kept = portable_exp(-32 * (now_ms - last_ms) * periods_per_ms / (1 << 2 * kTerms));
    double weight = part.in_losses * part.scale / (1 << part.power * kTerms);
    for (auto& [term, count] : earlier) {
      const double swing = term.cosine * lagging.cosine + term.sine * lagging.sine;
      sum += 2 * weight * kept * ((1 - part.steady) * swing + part.steady * count);
      count = kept * count + 1;
      term = {kept * term.cosine + own.cosine, kept * term.sine + own.sine};
      kept = (kept * kept) * (kept * kept);
      weight *= 1 << part.power;
    }
    last_ms = now_ms;
  }
  return sum;
}

double chain_correlations(const Part& part, std::span<const double> ms, double doppler_hz) {
  const double forget_rate = part.forget_rate * doppler_hz / 1000;
  double sum = 1;
  double earlier = 0;
  for (std::size_t packet = 1; packet < ms.size(); ++packet) {
    earlier = (earlier + 1) * portable_exp(-forget_rate * (ms[packet] - ms[packet - 1]));
    sum += 1 + 2 * earlier;
  }
  return sum;
}

// The Doppler frequency of a chain that allows for a part with this share of the power's variance.
double hz_for(const Part& part, double share, std::span<const double> ms, double doppler_hz) {
  constexpr double kStep = 0.95;
  constexpr int kMostSteps = 100;
  double hz = std::min(doppler_hz, Fading::kFastestHz);
  if (share == 0 || ms.empty() || (ms.back() - ms.front()) * doppler_hz / 1000 < part.first_echo)
    return hz;
  const double of_chain = chain_correlations(part, ms, hz);
  const double wanted = of_chain + share * (true_correlations(part, ms, doppler_hz) - of_chain);
  if (wanted <= of_chain) return hz;
  for (int step = 0; step < kMostSteps && chain_correlations(part, ms, hz) < wanted; ++step)
    hz *= kStep;
  return hz;
}

}  // namespace

std::optional<Fading> slowed_for_echoes(const Fading& fading, std::span<const double> ms) {
  const double of_field = 2 * fading.rician_k / (2 * fading.rician_k + 1);
  // Between the field's own echoes it is negative, and takes from those of its square.
  const double of_square = std::max(1 - 2 * of_field, 0.0);
  const double hz = std::min(hz_for(kField, of_field, ms, fading.doppler_hz),
                             hz_for(kSquare, of_square, ms, fading.doppler_hz));
  if (hz >= std::min(fading.doppler_hz, Fading::kFastestHz)) return std::nullopt;
  return Fading{hz, fading.rician_k};
}

}  // namespace layercast::inline channel
