#include "core/channel/radio/clarke_tape.h"

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/random.h"
#include "core/channel/radio/phasor.h"

namespace layercast::inline channel {
namespace {

using Wave = Phasor<float>;

// Every process that plays phones makes the tape when it starts. The spectrum fills only a sixth of
// the lines, so every fourth point is a transform by itself, which stays within a core's cache.
constexpr std::uint32_t kPasses = 4;
constexpr std::uint32_t kPassPoints = kTapePoints / kPasses;

class Turns {
 public:
  Turns() {
    for (std::uint32_t at = 0; at < kFine; ++at) fine_[at] = phasor_at(1.0 * at / kTapePoints);
    for (std::uint32_t at = 0; at < coarse_.size(); ++at)
      coarse_[at] = phasor_at(1.0 * at * kFine / kTapePoints);
  }

  // At so many of the tape's parts of a whole turn.
  Wave at(std::uint32_t parts, double length = 1) const {
    const Phasor<double> found =
        coarse_[parts % kTapePoints / kFine] * fine_[parts % kFine] * length;
    return {static_cast<float>(found.re), static_cast<float>(found.im)};
  }

 private:
  static constexpr std::uint32_t kFine = 512;

  std::array<Phasor<double>, kFine> fine_;
  std::array<Phasor<double>, kTapePoints / kFine> coarse_;
};

// The power of Clarke's spectrum, 1 / (pi sqrt(1 - x^2)), between two shares of the Doppler
// frequency that are close together. The factor that grows without bound is integrated exactly.
double power_between(double low, double high) {
  high = std::min(high, 1.0);
  if (low >= high) return 0;
  return 2 * (std::sqrt(1 - low) - std::sqrt(1 - high)) / std::sqrt(1 + (low + high) / 2) /
         std::numbers::pi;
}

// Within a pass.
std::uint32_t with_bits_reversed(std::uint32_t line) {
  std::uint32_t reversed = 0;
  for (std::uint32_t left = kPassPoints; left > 1; left /= 2, line /= 2)
    reversed = 2 * reversed + line % 2;
  return reversed;
}

// Cooley and Tukey's inverse transform, of lines whose numbers have their bits reversed. No library
// promises the same bits on every CPU.
void transform(std::vector<Wave>& points, const Turns& turns) {
  std::vector<Wave> factors(kPassPoints / 2);
  for (std::size_t half = 1; half < kPassPoints; half *= 2) {
    const std::size_t step = kTapePoints / 2 / half;
    for (std::size_t at = 0; at < half; ++at) factors[at] = turns.at(at * step);
    for (std::size_t first = 0; first < kPassPoints; first += 2 * half) {
      for (std::size_t at = 0; at < half; ++at) {
        const Wave kept = points[first + at];
        const Wave turned = points[first + half + at] * factors[at];
        points[first + at] = kept + turned;
        points[first + half + at] = kept - turned;
      }
    }
  }
}

std::vector<TapePoint> in_order_of_time() {
  constexpr double kLastLine = 1.0 * kTapePoints / kPointsInPeriod;
  static_assert(2 * (kLastLine + 1) < kPassPoints);
  const auto whole = [](double part) {
    return static_cast<TapePoint>(static_cast<std::int32_t>(std::floor(part * kTapeUnit + 0.5)));
  };
  const Turns turns;
  std::vector<TapePoint> tape(kTapePoints);
  std::vector<Wave> points;
  for (std::uint32_t pass = 0; pass < kPasses; ++pass) {
    points.assign(kPassPoints, {});
    Random random(Stream::kRadioLink, {});
    for (std::uint32_t line = 0; line < kLastLine + 1; ++line) {
      const double length =
          std::sqrt(power_between((line - 0.5) / kLastLine, (line + 0.5) / kLastLine));
      for (const std::uint32_t either_way : {line, kTapePoints - line}) {
        const auto phase = static_cast<std::uint32_t>(random.uniform() * kTapePoints);
        points[with_bits_reversed(either_way)] = turns.at(phase + either_way * pass, length);
      }
    }
    transform(points, turns);
    for (std::size_t at = 0; at < kPassPoints; ++at)
      tape[at * kPasses + pass] = (whole(points[at].im) << 16) + whole(points[at].re);
  }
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
