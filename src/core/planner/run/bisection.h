// Searches for where a condition that is monotonic, or nearly so, changes.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

namespace layercast::inline planner {

// The largest x up to `high` for which `holds`, or else `low` > 0. It halves the logarithm.
double largest_for_which(double low, double high, int halvings, const auto& holds) {
  if (holds(high)) return high;
  for (int halving = 0; halving < halvings; ++halving) {
    const double middle = std::sqrt(low * high);
    (holds(middle) ? low : high) = middle;
  }
  return low;
}

// The last whole number from `inside` towards `outside` for which `holds`. It is taken to hold at
// `inside` and not at `outside`.
std::int64_t last_for_which(std::int64_t inside, std::int64_t outside, const auto& holds) {
  while (std::abs(outside - inside) > 1) {
    const std::int64_t middle = (inside + outside) / 2;
    (holds(middle) ? inside : outside) = middle;
  }
  return inside;
}

// The smallest number in [least, most] that is enough, by steps that double from `guess`. A
// large one may be a two-thousandth too high.
std::optional<std::uint32_t> first_enough(std::int64_t guess, std::int64_t least, std::int64_t most,
                                          const auto& is_enough) {
  const std::int64_t grain = 1 + guess / 2000;
  std::int64_t short_of = least - 1;
  std::int64_t enough = most + 1;
  std::int64_t next = std::max(std::min(guess, most), least);
  for (std::int64_t step = 4 * grain - 3; enough - short_of > grain; step *= 2) {
    const bool fits = is_enough(static_cast<std::uint32_t>(next));
    (fits ? enough : short_of) = next;
    next += fits ? -step : step;
    if (next <= short_of || next >= enough) next = (short_of + enough) / 2;
  }
  return enough <= most ? std::optional<std::uint32_t>(enough) : std::nullopt;
}

}  // namespace layercast::inline planner
