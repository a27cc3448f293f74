// Shares, and how sure they are.
#pragma once

#include <cstdint>
#include <optional>

namespace layercast::inline results {

// Nothing if the whole is 0.
std::optional<double> share_of(std::uint64_t part, std::uint64_t whole);

struct ShareInterval {
  double low = 0;
  double high = 0;
};

// A 95% confidence interval for the share reached, taken across segments. The phones of one
// segment share a plan, coefficients and any fault, so only segments are assumed independent.
//
// It is Wilson's score interval on the effective number of outcomes, which is p(1-p) over the
// variance of the ratio estimator for clusters, at most the real number, and scaled by (z/t)^2 for
// few segments (after Korn and Graubard, 1998).
class SegmentSample {
 public:
  void add(std::uint64_t reached, std::uint64_t present);

  // Nothing until two segments have had a phone present.
  std::optional<ShareInterval> interval() const;

 private:
  std::uint64_t segments_ = 0;
  // Sums over the segments. Misses are small, so their squares lose no digits.
  double present_ = 0;
  double missed_ = 0;
  double present_squared_ = 0;
  double missed_squared_ = 0;
  double missed_by_present_ = 0;
};

}  // namespace layercast::inline results
