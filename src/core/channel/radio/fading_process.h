// True fading, as a pure function of a random stream and the time. Phones and planner both use it.
//
//   each branch adds two reads of the tape --> the field runs straight from point to point
//   --> the branches' powers add up --> each slot's is dithered for the BLER curve
//
// A slot is lost where that power is below its mode's level. Only + - and * touch a float, in a
// fixed order, so every CPU gives the same bits. journal/decisions/true-fading.md has the trials.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "core/base/random.h"
#include "core/channel/radio/clarke_tape.h"
#include "core/channel/radio/fading.h"

namespace layercast::inline channel {

// Independent flat branches, whose powers have a mean sum of 1. Correlated antennas are the same as
// independent ones of unequal power, and all of the line of sight can be put into the first.
struct Branches {
  static Branches of(int count, double rician_k, double correlation);

  int count = 1;
  // Mean powers.
  double sight = 1;
  double first_scatter = 0;
  double other_scatter = 0;
};

// A time, in 2^-32 of the tape's points. It wraps with the loop.
using TapeTime = std::uint64_t;

// In dB. The BLER is a half so far below the SINR for 10%, and 90% twice as far below.
inline constexpr double kToHalfDb = 0.26;

// The factor on a slot's power that stands for the BLER curve, at this quantile of it.
double dither_at(double share, double blur);

// A straight line between two of the tape's points keeps (2 + J0) / 3 of their power on average.
inline constexpr double kKeptByLine = (2 + 0.932627) / 3;
static_assert(kPointsInPeriod == 12);

class FadingProcess {
 public:
  static constexpr int kDitherBits = 12;
  static constexpr double kRarestDither = 0.5 / (1 << kDitherBits);

  // The BLER curve is `blur` times as wide as without fading.
  FadingProcess(const Branches& branches, double doppler_hz, double blur);

  const Branches& branches() const { return branches_; }
  double blur() const { return blur_; }
  // The standard deviation of the dither.
  double dither_db() const;

  // For slots so long after `start_ms` of the run.
  std::vector<TapeTime> times_of(double start_ms, std::span<const double> slots_ms) const;

  // Calls `visit(slot, power_of)` for each of the rising times, with a function of a phone's
  // number. `paths` gives their fading, which is the same whichever times are asked for, and
  // `errors` their dither. Each phone by itself has the same law, whatever their number: 1 or
  // kManyPhones.
  template <std::uint32_t kPhones>
  void follow(Random paths, Random errors, std::span<const TapeTime> times,
              const auto& visit) const;

 private:
  template <std::uint32_t kPhones, int kBranches>
  void follow(Random paths, Random errors, std::span<const TapeTime> times,
              const auto& visit) const;

  Branches branches_;
  double blur_;
  // Amplitudes, and those of the scatter for each of a tape point's units.
  float sight_;
  std::array<float, Antennas::kMost> scatter_{};
  double points_per_ms_;
  // Even quantiles of the BLER curve as factors on the power, in a random order.
  std::vector<float> dither_;
};

template <std::uint32_t kPhones>
void FadingProcess::follow(Random paths, Random errors, std::span<const TapeTime> times,
                           const auto& visit) const {
  if (branches_.count == 1) follow<kPhones, 1>(paths, errors, times, visit);
  if (branches_.count == 2) follow<kPhones, 2>(paths, errors, times, visit);
  if (branches_.count == 3) follow<kPhones, 3>(paths, errors, times, visit);
  if (branches_.count == 4) follow<kPhones, 4>(paths, errors, times, visit);
}

template <std::uint32_t kPhones, int kBranches>
void FadingProcess::follow(Random paths, Random errors, std::span<const TapeTime> times,
                           const auto& visit) const {
  using Each = std::array<float, kPhones>;
  constexpr std::uint32_t kStride = kPhones == 1 ? 1 : kPhones + 1;
  const TapePoint* const tape = clarke_tape<kStride>().data();
  // With a fraction of its own, a path looks alike from whenever it is seen.
  const TapeTime fraction = paths.next() >> 32;
  std::array<std::array<std::uint32_t, 2>, kBranches> reads;
  for (auto& [one, other] : reads) {
    one = paths.below(kTapePoints);
    other = one + kTapePoints / 4 + paths.below(kTapePoints / 2);
  }

  // Each branch's field at the end of the present stretch. Along it, the power is a parabola.
  std::array<Each, kBranches> re{};
  std::array<Each, kBranches> im{};
  Each at_start{};
  Each slope{};
  Each bend{};
  const std::array scatter = scatter_;
  const float sight = sight_;
  const auto go_on_to = [&](std::uint32_t point, auto has_start) {
    std::array<std::array<const TapePoint*, 2>, kBranches> at;
    for (int branch = 0; branch < kBranches; ++branch) {
      for (const int read : {0, 1})
        at[branch][read] = tape + (reads[branch][read] + point) * kStride % kTapePoints;
    }
#pragma GCC unroll 1
    for (std::uint32_t phone = 0; phone < kPhones; ++phone) {
      std::array<float, 3> sums{};
#pragma GCC unroll 4
      for (int branch = 0; branch < kBranches; ++branch) {
        const TapePoint sum = at[branch][0][phone] + at[branch][1][phone];
        const float x = re[branch][phone];
        const float y = im[branch][phone];
        re[branch][phone] =
            static_cast<float>(static_cast<std::int32_t>(sum << 16)) * scatter[branch] +
            (branch == 0 ? sight : 0);
        im[branch][phone] = static_cast<float>(static_cast<std::int32_t>(sum)) * scatter[branch];
        const float dx = re[branch][phone] - x;
        const float dy = im[branch][phone] - y;
        sums[0] += x * x + y * y;
        sums[1] += x * dx + y * dy;
        sums[2] += dx * dx + dy * dy;
      }
      if (!has_start) continue;
      at_start[phone] = sums[0];
      slope[phone] = sums[1];
      bend[phone] = sums[2];
    }
  };

  const float* const dithers = dither_.data();
  std::uint64_t stretch = ~std::uint64_t{0} - 1;
  for (std::uint32_t slot = 0; slot < times.size(); ++slot) {
    const TapeTime time = times[slot] + fraction;
    if (const std::uint64_t point = time >> 32; point != stretch) {
      if (point != stretch + 1) go_on_to(point, std::false_type());
      go_on_to(point + 1, std::true_type());
      stretch = point;
    }
    const float along = static_cast<float>(static_cast<std::uint32_t>(time) >> 8) * 0x1p-24F;
    const float* const dither = dithers + (errors.next() >> (64 - kDitherBits));
    visit(slot, [&](std::uint32_t phone) {
      return (at_start[phone] + (along + along) * slope[phone] + (along * along) * bend[phone]) *
             dither[phone];
    });
  }
}

}  // namespace layercast::inline channel
