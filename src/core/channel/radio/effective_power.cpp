#include "core/channel/radio/effective_power.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "core/base/portable_math.h"
#include "core/base/wide.h"

namespace layercast::inline channel {
namespace {

using Row = BandResponse::Row;
constexpr std::size_t kInRow = BandResponse::kInRow;

struct DelayLine {
  std::array<double, kTaps> ns;
  std::array<double, kTaps> db;
  double rms_ns;
};

// In the order of DelayProfile, after the flat one.
constexpr std::array<DelayLine, 3> kDelayLines{{
    {{0, 10, 15, 20, 25, 50, 65, 75, 105, 135, 150, 290},
     {-15.5, 0, -5.1, -5.1, -9.6, -8.2, -13.1, -11.5, -11, -16.2, -16.6, -26.2},
     30},
    {{0, 10, 20, 30, 35, 45, 55, 120, 170, 245, 330, 480},
     {0, -2.2, -0.6, -0.6, -0.3, -1.2, -5.9, -2.2, -0.8, -6.3, -7.5, -7.1},
     100},
    {{0, 65, 70, 190, 195, 200, 240, 325, 520, 1045, 1510, 2595},
     {-6.9, 0, -7.7, -2.5, -2.4, -9.9, -8, -6.6, -7.1, -13, -14.2, -16},
     300},
}};

const DelayLine& line_of(const Fading& fading) {
  return kDelayLines[static_cast<std::size_t>(fading.profile) - 1];
}

// The highest code rates feel notches as narrow as a twentieth of the inverse delay spread.
std::size_t rows_for(const Fading& fading) {
  constexpr double kInInverseSpread = 20;
  const double subbands = kInInverseSpread * fading.band_mhz * line_of(fading).rms_ns / 1000;
  return static_cast<std::size_t>(std::ceil(subbands / kInRow));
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
float sum_of(Row terms) {
#pragma GCC unroll 5
  for (std::size_t half = kInRow / 2; half > 0; half /= 2) {
    for (std::size_t band = 0; band < half; ++band) terms[band] += terms[half + band];
  }
  return terms.front();
}

}  // namespace

BandResponse::BandResponse(const Fading& fading, std::size_t row_count) : rows(row_count) {
  const DelayLine& line = line_of(fading);
  std::array<double, kTaps> powers{};
  std::ranges::transform(line.db, powers.begin(),
                         [](double db) { return portable_exp(db * std::numbers::ln10 / 10); });
  const double all = std::accumulate(powers.begin(), powers.end(), 0.0);
  const std::size_t subbands = row_count * kInRow;
  for (std::size_t tap = 0; tap < kTaps; ++tap) {
    for (std::size_t band = 0; band < subbands; ++band) {
      const double mhz =
          fading.band_mhz * static_cast<double>(band) / static_cast<double>(subbands);
      const Phasor<double> gain =
          phasor_at(-(mhz * line.ns[tap] / 1000)) * std::sqrt(powers[tap] / all);
      rows[band / kInRow].re[tap][band % kInRow] = static_cast<float>(gain.re);
      rows[band / kInRow].im[tap][band % kInRow] = static_cast<float>(gain.im);
    }
  }
}

// Beta roughly follows the table in Sionna's link abstraction, by the threshold for 10% BLER.
EffectivePower::EffectivePower(const Fading& fading, const Branches& antennas, double code_rate)
    : response_(fading, rows_for(fading)),
      antennas_(antennas),
      steepness_(-1.26 * portable_log(1 - code_rate) *
                 portable_exp(-kToHalfDb * std::numbers::ln10 / 10)),
      powers_(response_.rows.size()) {}

float EffectivePower::of(std::span<const Phasor<float>> taps) {
  float power = 0;
  in_widest_vectors([&](auto /*width*/) {
    combine(taps);
    power = solve();
  });
  return power;
}

void EffectivePower::combine(std::span<const Phasor<float>> taps) {
  const auto sight = static_cast<float>(std::sqrt(antennas_.sight));
  const auto first = static_cast<float>(std::sqrt(antennas_.first_scatter));
  const auto other = static_cast<float>(std::sqrt(antennas_.other_scatter));
  for (std::size_t row = 0; row < powers_.size(); ++row) {
    const BandResponse::Gains& gains = response_.rows[row];
    Row powers{};
    for (int antenna = 0; antenna < antennas_.count; ++antenna) {
      const float scale = antenna == 0 ? first : other;
      Row re{};
      Row im{};
      re.fill(antenna == 0 ? sight : 0);
#pragma GCC unroll 1
      for (std::size_t tap = 0; tap < kTaps; ++tap) {
        const float x = taps[antenna * kTaps + tap].re * scale;
        const float y = taps[antenna * kTaps + tap].im * scale;
        for (std::size_t band = 0; band < kInRow; ++band) {
          re[band] += x * gains.re[tap][band] - y * gains.im[tap][band];
          im[band] += x * gains.im[tap][band] + y * gains.re[tap][band];
        }
      }
      for (std::size_t band = 0; band < kInRow; ++band)
        powers[band] += re[band] * re[band] + im[band] * im[band];
    }
    powers_[row] = powers;
  }
}

// EESM decodes if the mean of exp(-SINR / beta) over the band is at most exp(-threshold / beta).
// This solves for the threshold. The mean's logarithm is convex in the SINR, so after the first of
// Newton's steps they rise to the root, which lies no lower than that of an even band.
float EffectivePower::solve() {
  constexpr int kMostSteps = 20;
  constexpr double kClose = 0.02;
  const auto subbands = static_cast<double>(kInRow * powers_.size());
  Row all{};
  for (const Row& powers : powers_) {
    for (std::size_t band = 0; band < kInRow; ++band) all[band] += powers[band];
  }
  const double if_even = steepness_ * subbands / sum_of(all);
  double rate = if_even * last_penalty_;
  for (int steps = 0; steps < kMostSteps; ++steps) {
    Row sums{};
    Row moments{};
    for (const Row& powers : powers_) {
      Row terms;
      for (std::size_t band = 0; band < kInRow; ++band)
        terms[band] = std::min(static_cast<float>(rate) * powers[band], 60.0F);
      for (std::size_t band = 0; band < kInRow; ++band) {
        const float term = exp_of_minus(terms[band]);
        sums[band] += term;
        moments[band] += term * powers[band];
      }
    }
    const double sum = sum_of(sums);
    const double step = (portable_log(sum / subbands) + steepness_) * sum / sum_of(moments);
    rate = std::max(rate + step, if_even);
    if (std::abs(step) < kClose * rate) break;
  }
  last_penalty_ = rate / if_even;
  return static_cast<float>(steepness_ / rate);
}

}  // namespace layercast::inline channel
