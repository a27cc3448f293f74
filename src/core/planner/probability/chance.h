// Arithmetic on probabilities that keeps small ones accurate and gives the same bits on any CPU.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/portable_math.h"

namespace layercast::inline planner {

// The chance that at least one of two independent things happens.
constexpr double either(double a, double b) { return a + b - a * b; }

// The chance that something happens in at least one of `tries` independent tries.
constexpr double any_of(double chance, std::uint64_t tries) {
  double any = 0;
  for (; tries != 0; tries /= 2, chance = either(chance, chance)) {
    if (tries % 2 == 1) any = either(any, chance);
  }
  return any;
}

constexpr double whole_power(double base, std::uint64_t exponent) {
  double power = 1;
  for (; exponent != 0; exponent /= 2, base *= base) {
    if (exponent % 2 == 1) power *= base;
  }
  return power;
}

// Chances nearer than this to 0 or 1 are not told apart.
inline constexpr double kLeastChance = 1e-15;

// Below this, a chance and its hazard are taken as equal.
inline constexpr double kSmallChance = 1e-6;

// ln(-ln(1 - failure)): the logarithm of a small failure, yet unbounded as it nears 1.
inline double log_hazard(double failure) {
  failure = std::clamp(failure, kLeastChance, 1 - kLeastChance);
  return portable_log(failure < kSmallChance ? failure : -portable_log(1 - failure));
}

// The inverse of log_hazard().
inline double failure_for(double log_hazard) {
  const double hazard = portable_exp(log_hazard);
  return hazard < kSmallChance ? hazard : 1 - portable_exp(-hazard);
}

}  // namespace layercast::inline planner
