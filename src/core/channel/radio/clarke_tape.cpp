#include "core/channel/radio/clarke_tape.h"

#include <algorithm>
#include <vector>

#include "core/base/random.h"
#include "core/channel/radio/phasor.h"

namespace layercast::inline channel {
namespace {

using Wave = Phasor<double>;

// The power of Clarke's spectrum, 1 / (pi sqrt(1 - x^2)), between two shares of the Doppler
// frequency that are close together. The factor that grows without bound is integrated exactly.
double power_between(double low, double high) {
  high = std::min(high, 1.0);
  if (low >= high) return 0;
  return 2 * (std::sqrt(1 - low) - std::sqrt(1 - high)) / std::sqrt(1 + (low + high) / 2) /
         std::numbers::pi;
}

std::uint32_t with_bits_reversed(std::uint32_t line) {
  std::uint32_t reversed = 0;
  for (std::uint32_t bit = 1; bit < kTapePoints; bit *= 2)
    reversed = 2 * reversed + (line / bit % 2);
  return reversed;
}

// Cooley and Tukey's inverse transform, of lines whose numbers have their bits reversed. No library
// promises the same bits on every CPU.
void transform(std::vector<Wave>& points) {
  constexpr std::uint32_t kFine = 512;
  std::vector<Wave> turns(kTapePoints / 2);
  for (std::uint32_t at = 0; at < turns.size(); ++at) {
    const bool is_worked_out = at < kFine || at % kFine == 0;
    turns[at] = is_worked_out ? phasor_at(1.0 * at / kTapePoints)
                              : turns[at % kFine] * turns[at - at % kFine];
  }
  for (std::uint32_t half = 1; half < kTapePoints; half *= 2) {
    const std::uint32_t step = kTapePoints / 2 / half;
    for (std::uint32_t first = 0; first < kTapePoints; first += 2 * half) {
      for (std::uint32_t at = first, turn = 0; at < first + half; ++at, turn += step) {
        const Wave turned = points[at + half] * turns[turn];
        points[at + half] = points[at] - turned;
        points[at] = points[at] + turned;
      }
    }
  }
}

std::vector<TapePoint> in_order_of_time() {
  constexpr double kLastLine = 1.0 * kTapePoints / kPointsInPeriod;
  std::vector<Wave> points(kTapePoints);
  Random random(Stream::kRadioLink, {});
  for (std::uint32_t line = 0; line < kLastLine + 1; ++line) {
    const double length =
        std::sqrt(power_between((line - 0.5) / kLastLine, (line + 0.5) / kLastLine));
    for (const std::uint32_t either_way : {line, (kTapePoints - line) % kTapePoints})
      points[with_bits_reversed(either_way)] = phasor_at(random.uniform()) * length;
  }
  transform(points);

  const auto whole = [](double part) {
    return static_cast<TapePoint>(static_cast<std::int32_t>(std::floor(part * kTapeUnit + 0.5)));
  };
  std::vector<TapePoint> tape(kTapePoints);
  std::ranges::transform(points, tape.begin(),
                         [&](Wave point) { return (whole(point.im) << 16) + whole(point.re); });
  return tape;
}

}  // namespace

template <std::uint32_t kStride>
std::span<const TapePoint> clarke_tape() {
  static const std::vector<TapePoint> tape = [] {
    if constexpr (kStride == 1) return in_order_of_time();
    std::vector<TapePoint> strided(kTapePoints + kStride);
    for (std::uint32_t time = 0; const TapePoint point : clarke_tape<1>())
      strided[time++ * kStride % kTapePoints] = point;
    std::copy_n(strided.begin(), kStride, strided.begin() + kTapePoints);
    return strided;
  }();
  return tape;
}

template std::span<const TapePoint> clarke_tape<1>();
template std::span<const TapePoint> clarke_tape<kManyPhones + 1>();

}  // namespace layercast::inline channel
