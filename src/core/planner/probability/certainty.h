#pragma once

#include <algorithm>
#include <string_view>

namespace layercast::inline planner {

// How a prediction was found.
enum class Certainty {
  kExact,
  kBound,    // The truth is no worse, by proof or with 99.9% confidence.
  kSampled,  // The truth may lie a little to either side.
};

// Of a chance of failure.
struct Finding {
  Finding plus(double known) const {
    return {std::min(estimate + known, 1.0), std::min(bound + known, 1.0), certainty};
  }

  double estimate = 0;
  double bound = 0;
  Certainty certainty = Certainty::kExact;
};

constexpr std::string_view name_of(Certainty certainty) {
  if (certainty == Certainty::kExact) return "exact";
  return certainty == Certainty::kBound ? "bound" : "sampled";
}

}  // namespace layercast::inline planner
