// One long loop of Clarke's scattered field, from which all fading is read.
//
// Each line of its spectrum has just Clarke's power and a random phase. So it is Gaussian but for
// its finite length, and its autocorrelation is J0. Its time counts Doppler periods, so one tape
// serves every speed. It is the same for every seed.
#pragma once

#include <cstdint>
#include <span>

namespace layercast::inline channel {

inline constexpr std::uint32_t kTapePoints = 1 << 19;
inline constexpr std::uint32_t kPointsInPeriod = 12;

// A point holds its imaginary part times 2^16, plus its real part. Two points add up as they are.
using TapePoint = std::uint32_t;
// The root of the field's mean power, in those parts.
inline constexpr float kTapeUnit = 2048;

inline constexpr std::uint32_t kManyPhones = 64;

// Point t lies at t * stride, modulo the loop, and the first few are repeated after its end. With a
// stride of n + 1, any n neighbours thus lie far apart in time, and one load serves n phones.
// It is made when it is first asked for. `kStride` is 1 or kManyPhones + 1.
template <std::uint32_t kStride>
std::span<const TapePoint> clarke_tape();

}  // namespace layercast::inline channel
