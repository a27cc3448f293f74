// Chances on a scale that keeps small ones accurate, with the same bits on any CPU.
#pragma once

#include <algorithm>

#include "core/base/chance.h"
#include "core/base/portable_math.h"

namespace layercast::inline planner {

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
