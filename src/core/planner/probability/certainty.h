#pragma once

#include <string_view>

namespace layercast::inline planner {

// How a prediction was found.
enum class Certainty {
  kExact,
  kBound,    // The truth is no worse, by proof or with 99.9% confidence.
  kSampled,  // The truth may lie a little to either side.
};

constexpr std::string_view name_of(Certainty certainty) {
  if (certainty == Certainty::kExact) return "exact";
  return certainty == Certainty::kBound ? "bound" : "sampled";
}

}  // namespace layercast::inline planner
