#include "core/base/portable_math.h"

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

namespace layercast::inline base {
namespace {

// ln 2 in two parts, the first with so few bits that multiples of it are exact.
constexpr double kLn2High = 0x1.62e42feep-1;
constexpr double kLn2Low = 0x1.a39ef35793c76p-33;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

}  // namespace

// exp(x) = 2^n exp(r) with |r| <= ln(2) / 2, and Taylor's series for exp(r).
double portable_exp(double x) {
  if (x < -745) return 0;
  if (x > 710) return kInfinity;
  const double n = std::floor(x * std::numbers::log2e + 0.5);
  const double r = (x - n * kLn2High) - n * kLn2Low;
  double sum = 1;
#pragma GCC unroll 13
  for (int term = 13; term >= 1; --term) sum = 1 + sum * (r * (1.0 / term));
  // Multiplying by a power of two is exact while the result is normal, and much quicker than ldexp.
  if (std::abs(n) > 1000) return std::ldexp(sum, static_cast<int>(n));
  return sum * std::bit_cast<double>(static_cast<std::uint64_t>(n + 1023) << 52);
}

// log(x) = n ln(2) + 2 atanh(s) with s = (m - 1) / (m + 1) and m near 1, and the series for atanh.
double portable_log(double x) {
  if (x == 0) return -kInfinity;
  int n = 0;
  double m = std::frexp(x, &n);
  if (m < std::numbers::sqrt2 / 2) {
    m *= 2;
    --n;
  }
  const double s = (m - 1) / (m + 1);
  double sum = 0;
#pragma GCC unroll 11
  for (int term = 21; term >= 1; term -= 2) sum = 1.0 / term + sum * (s * s);
  return n * kLn2High + (2 * s * sum + n * kLn2Low);
}

}  // namespace layercast::inline base
