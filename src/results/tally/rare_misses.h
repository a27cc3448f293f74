// Misses that come rarely and many at once, so that a run's own scatter may show nothing of them.
// Their variance follows from the plans and the channel, whatever the run met:
//
// - All phones hear the same coefficients, so one bad draw fails many in a segment.
// - A phone that starts in a bad stretch of a trace, or at a bad spot, fails in many segments.
#pragma once

#include <cstdint>
#include <vector>

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline results {

class RareMisses {
 public:
  // Keeps a reference.
  explicit RareMisses(const Scenario& scenario)
      : scenario_(scenario), sums_(scenario.groups.size()) {}

  // Takes the plans in order, and examines a few that are spaced evenly over the run.
  void add(const Plan& plan);

  // What they add to the variance of the group's number of misses, for each outcome.
  double variance(std::size_t group) const { return plans_ > 0 ? sums_[group] / plans_ : 0; }

 private:
  const Scenario& scenario_;
  std::vector<double> sums_;  // By group.
  std::uint32_t plans_ = 0;
  std::uint64_t next_segment_ = 0;
};

}  // namespace layercast::inline results
