#include "core/channel/radio/fading_process.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "core/base/portable_math.h"

namespace layercast::inline channel {

Branches Branches::of(int count, double rician_k, double correlation) {
  const double scatter = 1 / (rician_k + 1) / count;
  return {count, rician_k / (rician_k + 1), (1 + (count - 1) * correlation) * scatter,
          (1 - correlation) * scatter};
}

double dither_at(double share, double blur) {
  const double db = blur * kToHalfDb * portable_log(share / (1 - share)) / portable_log(9);
  return portable_exp(db * std::numbers::ln10 / 10);
}

FadingProcess::FadingProcess(const Branches& branches, double doppler_hz, double blur)
    : branches_(branches),
      blur_(blur),
      sight_(static_cast<float>(std::sqrt(branches.sight))),
      points_per_ms_(doppler_hz * kPointsInPeriod / 1000) {
  for (int branch = 0; branch < branches.count; ++branch) {
    const double power = branch == 0 ? branches.first_scatter : branches.other_scatter;
    scatter_[branch] = static_cast<float>(std::sqrt(power / 2 / kKeptByLine) / kTapeUnit * 0x1p-16);
  }

  constexpr std::uint32_t kDithers = 1 << kDitherBits;

  Random random(Stream::kShuffle, {});
  dither_.resize(kDithers + kManyPhones);
  for (std::uint32_t at = 0; at < kDithers; ++at) {
    dither_[at] = static_cast<float>(dither_at((at + 0.5) / kDithers, blur));
    std::swap(dither_[at], dither_[random.below(at + 1)]);
  }
  std::copy_n(dither_.begin(), kManyPhones, dither_.begin() + kDithers);
}

double FadingProcess::dither_db() const {
  return blur_ * kToHalfDb / portable_log(9) * std::numbers::pi / std::numbers::sqrt3;
}

std::vector<TapeTime> FadingProcess::times_of(double start_ms,
                                              std::span<const double> slots_ms) const {
  std::vector<TapeTime> times(slots_ms.size());
  std::ranges::transform(slots_ms, times.begin(), [&](double ms) {
    return static_cast<TapeTime>(std::fmod((start_ms + ms) * points_per_ms_, kTapePoints) * 0x1p32);
  });
  return times;
}

}  // namespace layercast::inline channel
