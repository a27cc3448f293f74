#include "core/channel/radio/wideband.h"

#include <algorithm>
#include <cmath>

#include "core/base/parallel.h"
#include "core/channel/radio/effective_power.h"
#include "core/channel/radio/packet_quantiles.h"

namespace layercast::inline channel {
namespace {

constexpr std::size_t kSubbands = BandResponse::kInRow;

Phasor<double> correlation_in(const BandResponse::Gains& gains, std::size_t one,
                              std::size_t other) {
  Phasor<double> sum;
  for (std::size_t tap = 0; tap < kTaps; ++tap) {
    sum = sum + Phasor<double>{gains.re[tap][one], gains.im[tap][one]} *
                    Phasor<double>{gains.re[tap][other], -gains.im[tap][other]};
  }
  return sum;
}

std::vector<double> of_stand_in(const FadingProcess& process, std::span<const double> periods) {
  const Branches& branches = process.branches();
  const auto sight = static_cast<float>(std::sqrt(branches.sight));
  const auto first = static_cast<float>(std::sqrt(branches.first_scatter));
  const auto power_of = [&](std::span<const Phasor<float>> paths) {
    float others = 0;
    for (const Phasor<float> path : paths.subspan(1)) others += path.power();
    return (paths.front() * first + Phasor<float>{sight, 0}).power() +
           others * static_cast<float>(branches.other_scatter);
  };
  // Its draws are cheap.
  return packet_quantiles({.paths = static_cast<std::size_t>(branches.count),
                           .power_of = power_of,
                           .blur = process.blur(),
                           .rarest_dither = FadingProcess::kRarestDither},
                          periods, {.effort = 3});
}

std::vector<double> of_band(const Fading& fading, const Antennas& antennas, double code_rate,
                            std::span<const double> periods) {
  // About the standard error of one stage.
  constexpr double kCaution = 1.05;
  EffectivePower power(fading, Branches::of(antennas.count, fading.rician_k, antennas.correlation),
                       code_rate);
  return packet_quantiles(
      {.paths = kTaps * antennas.count, .power_of = [&](auto taps) { return power.of(taps); }},
      periods, {.caution = kCaution});
}

}  // namespace

// The variance of the band's mean power has a part whose memory follows J0 squared, and a part from
// the line of sight that follows J0. The branches have the same two parts in the same proportion.
FadingProcess process_of(const Fading& fading, const Antennas& antennas) {
  const Branches own = Branches::of(antennas.count, fading.rician_k, antennas.correlation);
  if (fading.profile == DelayProfile::kFlat) return {own, fading.doppler_hz, 1};

  const BandResponse response(fading, 1);
  double mean = 0;
  double mean_square = 0;
  for (std::size_t one = 0; one < kSubbands; ++one) {
    for (std::size_t other = 0; other < kSubbands; ++other) {
      const Phasor<double> correlation = correlation_in(response.rows.front(), one, other);
      mean += correlation.re / (kSubbands * kSubbands);
      mean_square += correlation.power() / (kSubbands * kSubbands);
    }
  }
  const double of_square = mean_square * (own.first_scatter * own.first_scatter +
                                          (own.count - 1) * own.other_scatter * own.other_scatter);
  const double of_field = 2 * mean * own.sight * own.first_scatter;
  const double diversity = (1 - own.sight) * (1 - own.sight) / of_square;
  const int count = std::clamp(static_cast<int>(std::lround(diversity)), 1, Antennas::kMost);
  const double k = of_field / of_square / 2;
  // Their power varies more than the band's, and the BLER curve widens with it.
  const double variance = (1 + 2 * k) / count / ((1 + k) * (1 + k));
  return {Branches::of(count, k, 0), fading.doppler_hz,
          std::sqrt(variance / (of_square + of_field))};
}

BandQuantiles band_quantiles(const Fading& fading, const Antennas& antennas,
                             std::span<const double> code_rates, const PacketSpan& span) {
  std::vector<double> periods{0};
  for (const double ms : span.later_ms) periods.push_back(fading.doppler_hz * ms / 1000);
  BandQuantiles quantiles(1 + code_rates.size());
  in_parallel(quantiles.size(), quantiles.size(), [&](std::size_t row) {
    quantiles[row] = row == 0 ? of_stand_in(process_of(fading, antennas), periods)
                              : of_band(fading, antennas, code_rates[row - 1], periods);
  });
  return quantiles;
}

}  // namespace layercast::inline channel
