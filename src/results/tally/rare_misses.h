// Misses that come rarely and many at once, so that a run's own scatter may show nothing of them.
// Their variance follows from the plans and the channel, whatever the run met:
//
// - All phones hear the same coefficients, so one bad draw fails many in a segment.
// - All phones get the same sizes, so one large draw does too.
// - A phone that starts in a bad stretch of a trace, or has a bad seat, fails in many segments.
// - An event may make a seat or a size bad that is harmless without it.
#pragma once

#include <cstdint>
#include <vector>

#include "core/coding/plan.h"
#include "core/scenario/event_channels.h"
#include "core/scenario/scenario.h"
#include "results/tally/share.h"

namespace layercast::inline results {

class RareMisses {
 public:
  // Keeps a reference.
  explicit RareMisses(const Scenario& scenario);

  // Takes the plans in order, and examines a few that are spaced evenly over the run.
  void add(const Plan& plan);

  Unmet unmet(std::size_t group) const;

 private:
  // Of one group, over the plans examined.
  struct Found {
    double variances = 0;
    double peak = 1;
    // In one segment under its events: the worst seat's failure, and how far the group's can swing
    // with the sizes.
    double seat = 0;
    double swing = 0;
  };

  const Scenario& scenario_;
  // By group.
  std::vector<std::vector<EventChannel>> events_;
  std::vector<Found> found_;
  std::uint32_t plans_ = 0;
  std::uint64_t next_segment_ = 0;
};

}  // namespace layercast::inline results
