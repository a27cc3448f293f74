// Searches for where a condition that is monotonic, or nearly so, changes.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <optional>

namespace layercast::inline planner {

// The largest x below `high` for which `holds`, or else `low` > 0. It halves the logarithm.
double largest_below(double low, double high, int halvings, const auto& holds) {
  for (int halving = 0; halving < halvings; ++halving) {
    const double middle = std::sqrt(low * high);
    (holds(middle) ? low : high) = middle;
  }
  return low;
}

// The same up to `high` itself.
double largest_for_which(double low, double high, int halvings, const auto& holds) {
  return holds(high) ? high : largest_below(low, high, halvings, holds);
}

// The x in [least, most] nearest to `start` above which `holds` ends, though it may hold again
// further up. Nothing if it holds neither at `start` nor at `least`.
std::optional<double> edge_near(double start, double least, double most, int halvings,
                                const auto& holds) {
  constexpr double kStep = std::numbers::sqrt2;
  const bool rises = holds(start);
  if (!rises && !holds(least)) return std::nullopt;
  for (double from = start;;) {
    const double to = std::clamp(rises ? from * kStep : from / kStep, least, most);
    if (to == from) return to;
    if (holds(to) != rises)
      return largest_below(std::min(from, to), std::max(from, to), halvings, holds);
    from = to;
  }
}

// The last whole number from `inside` towards `outside` for which `holds`, to within `grain`. It is
// taken to hold at `inside` and not at `outside`.
std::int64_t last_for_which(std::int64_t inside, std::int64_t outside, const auto& holds,
                            std::int64_t grain = 1) {
  while (std::abs(outside - inside) > grain) {
    const std::int64_t middle = (inside + outside) / 2;
    (holds(middle) ? inside : outside) = middle;
  }
  return inside;
}

// The smallest number in [least, most] that is enough, to within `grain`, by steps that double from
// `guess`.
std::optional<std::uint32_t> first_enough(std::int64_t guess, std::int64_t least, std::int64_t most,
                                          const auto& is_enough, std::int64_t grain = 1) {
  if (least > most) return std::nullopt;
  std::int64_t from = std::clamp(guess, least, most);
  const bool falls = is_enough(from);
  for (std::int64_t step = falls ? -grain : grain;; step *= 2) {
    const std::int64_t to = std::clamp(from + step, least, most);
    if (to == from) return falls ? std::optional<std::uint32_t>(to) : std::nullopt;
    if (is_enough(to) != falls)
      return last_for_which(std::max(from, to), std::min(from, to), is_enough, grain);
    from = to;
  }
}

}  // namespace layercast::inline planner
