#include "core/channel/radio/wideband.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "core/base/portable_math.h"
#include "core/channel/radio/phasor.h"

namespace layercast::inline channel {
namespace {

constexpr std::size_t kTaps = 12;
constexpr std::size_t kSubbands = 32;

struct DelayLine {
  std::array<double, kTaps> ns;
  std::array<double, kTaps> db;
};

// In the order of DelayProfile, after the flat one.
constexpr std::array<DelayLine, 3> kDelayLines{{
    {{0, 10, 15, 20, 25, 50, 65, 75, 105, 135, 150, 290},
     {-15.5, 0, -5.1, -5.1, -9.6, -8.2, -13.1, -11.5, -11, -16.2, -16.6, -26.2}},
    {{0, 10, 20, 30, 35, 45, 55, 120, 170, 245, 330, 480},
     {0, -2.2, -0.6, -0.6, -0.3, -1.2, -5.9, -2.2, -0.8, -6.3, -7.5, -7.1}},
    {{0, 65, 70, 190, 195, 200, 240, 325, 520, 1045, 1510, 2595},
     {-6.9, 0, -7.7, -2.5, -2.4, -9.9, -8, -6.6, -7.1, -13, -14.2, -16}},
}};

using PerSubband = std::array<float, kSubbands>;

// What each tap adds to each subband. Their powers add up to 1.
struct Response {
  explicit Response(const Fading& fading) {
    const DelayLine& line = kDelayLines[static_cast<std::size_t>(fading.profile) - 1];
    std::array<double, kTaps> powers{};
    std::ranges::transform(line.db, powers.begin(),
                           [](double db) { return portable_exp(db * std::numbers::ln10 / 10); });
    const double all = std::accumulate(powers.begin(), powers.end(), 0.0);
    for (std::size_t tap = 0; tap < kTaps; ++tap) {
      for (std::size_t band = 0; band < kSubbands; ++band) {
        const double turns = fading.band_mhz * band / kSubbands * line.ns[tap] / 1000;
        const Phasor<double> gain = phasor_at(-turns) * std::sqrt(powers[tap] / all);
        re[tap][band] = static_cast<float>(gain.re);
        im[tap][band] = static_cast<float>(gain.im);
      }
    }
  }

  Phasor<double> correlation(std::size_t one, std::size_t other) const {
    Phasor<double> sum;
    for (std::size_t tap = 0; tap < kTaps; ++tap) {
      sum = sum + Phasor<double>{re[tap][one], im[tap][one]} *
                      Phasor<double>{re[tap][other], -im[tap][other]};
    }
    return sum;
  }

  std::array<PerSubband, kTaps> re{};
  std::array<PerSubband, kTaps> im{};
};

// Each subband's power after combining, with a mean of 1.
PerSubband draw_band(const Response& response, const Branches& antennas, Random& random) {
  const std::span<const TapePoint> tape = clarke_tape<1>();
  PerSubband powers{};
  for (int antenna = 0; antenna < antennas.count; ++antenna) {
    const auto scale = static_cast<float>(
        std::sqrt(antenna == 0 ? antennas.first_scatter : antennas.other_scatter) / kTapeUnit *
        0x1p-16);
    PerSubband re{};
    PerSubband im{};
    re.fill(antenna == 0 ? static_cast<float>(std::sqrt(antennas.sight)) : 0);
    for (std::size_t tap = 0; tap < kTaps; ++tap) {
      const TapePoint point = tape[random.below(kTapePoints)];
      const float x = static_cast<float>(static_cast<std::int32_t>(point << 16)) * scale;
      const float y = static_cast<float>(static_cast<std::int32_t>(point)) * scale;
      for (std::size_t band = 0; band < kSubbands; ++band) {
        re[band] += x * response.re[tap][band] - y * response.im[tap][band];
        im[band] += x * response.im[tap][band] + y * response.re[tap][band];
      }
    }
    for (std::size_t band = 0; band < kSubbands; ++band)
      powers[band] += re[band] * re[band] + im[band] * im[band];
  }
  return powers;
}

// For x >= 0, to four digits.
float exp_of_minus(float x) {
  const float part = x / 64;
  float result = 1 / (1 + part * (1 + part * (0.5F + part / 6)));
#pragma GCC unroll 6
  for (int squarings = 0; squarings < 6; ++squarings) result *= result;
  return result;
}

// In an order that is the same on any CPU, and that suits vectors.
float sum_of(PerSubband terms) {
#pragma GCC unroll 5
  for (std::size_t half = kSubbands / 2; half > 0; half /= 2) {
    for (std::size_t band = 0; band < half; ++band) terms[band] += terms[half + band];
  }
  return terms.front();
}

// EESM decodes if the mean of exp(-SINR / beta) over the band is at most exp(-threshold / beta).
// This solves for the threshold, with `steepness` as threshold / beta. The mean's logarithm is
// convex in the SINR, so Newton's steps from that of an even band rise to the root.
float effective_power(const PerSubband& powers, double steepness) {
  constexpr int kMostSteps = 20;
  constexpr double kClose = 0.003;
  double rate = steepness * kSubbands / sum_of(powers);
  for (int steps = 0; steps < kMostSteps; ++steps) {
    PerSubband terms;
    PerSubband moments;
    for (std::size_t band = 0; band < kSubbands; ++band)
      terms[band] = std::min(static_cast<float>(rate) * powers[band], 60.0F);
    for (std::size_t band = 0; band < kSubbands; ++band) {
      terms[band] = exp_of_minus(terms[band]);
      moments[band] = terms[band] * powers[band];
    }
    const double sum = sum_of(terms);
    const double fall = sum_of(moments) / sum;
    const double step = (portable_log(sum / kSubbands) + steepness) / fall;
    rate += step;
    if (step < kClose * rate) break;
  }
  return static_cast<float>(steepness / rate);
}

// At even steps of the shares' log odds. They are rounded as a run stores them.
BandQuantiles::value_type quantiles_of(std::vector<float> sample) {
  constexpr double kStep = 0.5;
  constexpr double kPartsOfDb = 1000;
  std::ranges::sort(sample);
  BandQuantiles::value_type quantiles{};
  for (double log_odds = -kStep * (kBandQuantiles - 1) / 2; double& db : quantiles) {
    const double share = 1 / (1 + portable_exp(-log_odds));
    const float power =
        sample[static_cast<std::size_t>(share * static_cast<double>(sample.size()))];
    db = std::round(kPartsOfDb * 10 * portable_log(power) / std::numbers::ln10) / kPartsOfDb;
    log_odds += kStep;
  }
  return quantiles;
}

}  // namespace

// The variance of the band's mean power has a part whose memory follows J0 squared, and a part from
// the line of sight that follows J0. The branches have the same two parts in the same proportion.
FadingProcess process_of(const Fading& fading, const Antennas& antennas) {
  const Branches own = Branches::of(antennas.count, fading.rician_k, antennas.correlation);
  if (fading.profile == DelayProfile::kFlat) return {own, fading.doppler_hz, 1};

  const Response response(fading);
  double mean = 0;
  double mean_square = 0;
  for (std::size_t one = 0; one < kSubbands; ++one) {
    for (std::size_t other = 0; other < kSubbands; ++other) {
      const Phasor<double> correlation = response.correlation(one, other);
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
                             std::span<const double> code_rates) {
  constexpr std::size_t kPowers = 1 << 17;
  constexpr std::size_t kBands = 1 << 15;
  // This roughly follows the table of beta in Sionna's link abstraction, by the threshold for
  // 10% BLER.
  std::vector<double> steepnesses;
  for (const double code_rate : code_rates) {
    steepnesses.push_back(-1.26 * portable_log(1 - code_rate) *
                          portable_exp(-kToHalfDb * std::numbers::ln10 / 10));
  }
  const Response response(fading);
  const Branches own = Branches::of(antennas.count, fading.rician_k, antennas.correlation);
  Random random(Stream::kRadioLink, {kBands});
  std::vector samples(code_rates.size(), std::vector<float>(kBands));
  for (std::size_t draw = 0; draw < kBands; ++draw) {
    const PerSubband band = draw_band(response, own, random);
    const auto dither = static_cast<float>(dither_at((draw + 0.5) / kBands, 1));
    for (std::size_t mode = 0; mode < samples.size(); ++mode)
      samples[mode][draw] = effective_power(band, steepnesses[mode]) * dither;
  }
  BandQuantiles quantiles{quantiles_of(process_of(fading, antennas).sample(kPowers))};
  std::ranges::transform(samples, std::back_inserter(quantiles), quantiles_of);
  return quantiles;
}

}  // namespace layercast::inline channel
