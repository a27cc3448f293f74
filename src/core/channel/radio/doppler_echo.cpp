#include "core/channel/radio/doppler_echo.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "core/base/portable_math.h"

namespace layercast::inline channel {
namespace {

// In Doppler periods. It is the second zero of J0.
constexpr double kFirstEcho = 0.8785;

// Bhaskara's approximation, which is good to 0.002 and the same on any CPU.
double cosine_of_turns(double turns) {
  const double off = std::abs(turns - std::round(turns));
  const double near = std::min(off, 0.5 - off);
  return std::copysign((1 - 16 * near * near) / (1 + 4 * near * near), 0.25 - off);
}

// The field's correlation, summed over all pairs of packets. At x periods it is about
// cos(2 pi (x - 1/8)) / (pi sqrt(x)). That root is taken as the sum over j >= 1 of
// sqrt(2) exp(-32 x / 4^j) / 2^j, which makes the correlation 1 at 0, and needs only one pass.
double field_correlations(std::span<const double> ms, double doppler_hz) {
  constexpr int kTerms = 10;
  struct Phasor {
    double cosine = 0;
    double sine = 0;
  };
  const double periods_per_ms = doppler_hz / 1000;
  const auto packets = static_cast<double>(ms.size());
  const bool meets_peaks = (ms.back() - ms.front()) * periods_per_ms >= kFirstEcho * (packets - 1);
  const auto phasor_at = [&](double periods) {
    return meets_peaks ? Phasor{1, 0}
                       : Phasor{cosine_of_turns(periods), cosine_of_turns(periods - 0.25)};
  };
  std::array<Phasor, kTerms> earlier{};
  double sum = packets;
  for (double last_ms = ms.front(); const double now_ms : ms) {
    const Phasor own = phasor_at(now_ms * periods_per_ms);
    const Phasor lagging = phasor_at(now_ms * periods_per_ms - 0.125);
    double kept = portable_exp(-32 * (now_ms - last_ms) * periods_per_ms / (1 << 2 * kTerms));
    double weight = std::numbers::sqrt2 / (1 << kTerms);
    for (Phasor& term : earlier) {
      sum += 2 * weight * kept * (term.cosine * lagging.cosine + term.sine * lagging.sine);
      term = {kept * term.cosine + own.cosine, kept * term.sine + own.sine};
      kept = (kept * kept) * (kept * kept);
      weight *= 2;
    }
    last_ms = now_ms;
  }
  return sum;
}

// The same for the chain of a seat that loses half its packets to fading with a strong line of
// sight. It turns bad sqrt(1/2) times in a period, and forgets its state four times as often.
double chain_correlations(std::span<const double> ms, double doppler_hz) {
  const double forget_rate = 2 * std::numbers::sqrt2 * doppler_hz / 1000;
  double sum = 1;
  double earlier = 0;
  for (std::size_t packet = 1; packet < ms.size(); ++packet) {
    earlier = (earlier + 1) * portable_exp(-forget_rate * (ms[packet] - ms[packet - 1]));
    sum += 1 + 2 * earlier;
  }
  return sum;
}

}  // namespace

std::optional<Fading> slowed_for_echoes(const Fading& fading, std::span<const double> ms) {
  constexpr double kStep = 0.95;
  constexpr int kMostSteps = 100;
  if (fading.rician_k == 0 || ms.empty() ||
      (ms.back() - ms.front()) * fading.doppler_hz / 1000 < kFirstEcho)
    return std::nullopt;
  Fading slowed{std::min(fading.doppler_hz, Fading::kFastestHz), fading.rician_k};
  const double of_chain = chain_correlations(ms, slowed.doppler_hz);
  const double of_field = field_correlations(ms, fading.doppler_hz);
  if (of_field <= of_chain) return std::nullopt;

  // This share of the power's variance follows the field, and the rest follows its square.
  const double share = 2 * fading.rician_k / (2 * fading.rician_k + 1);
  const double wanted = of_chain + share * (of_field - of_chain);
  for (int step = 0; step < kMostSteps && chain_correlations(ms, slowed.doppler_hz) < wanted;
       ++step)
    slowed.doppler_hz *= kStep;
  return slowed;
}

}  // namespace layercast::inline channel
