#pragma once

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
  double estimate = 0;
  double bound = 0;
  Certainty certainty = Certainty::kExact;
};

// The 99.9% of a sampled bound holds for a whole search, which looks at a growing sample many times
// and tries plan after plan until one passes. By the union bound, each of 16 looks in each of 1,000
// attempts may err with a chance of 6e-8. More phones or groups take no share of it: a plan passes
// only if the one that truly fails does.
//
// That is 5.3 standard errors of a normal mean. A sample with few failures is not normal, and may
// hide 17 more, since e^-17 is as unlikely.
constexpr double confidence_margin(double standard_error, double one_failure) {
  return 5.3 * standard_error + 17 * one_failure;
}

constexpr std::string_view name_of(Certainty certainty) {
  if (certainty == Certainty::kExact) return "exact";
  return certainty == Certainty::kBound ? "bound" : "sampled";
}

}  // namespace layercast::inline planner
