// Arithmetic on probabilities that keeps small ones accurate and gives the same bits on any CPU.
#pragma once

#include <cstdint>

namespace layercast::inline base {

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

}  // namespace layercast::inline base
