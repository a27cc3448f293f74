#pragma once

#include <cstdint>
#include <vector>

#include "core/base/ranges.h"
#include "core/coding/plan.h"
#include "results/format/histogram.h"

namespace layercast::inline host {

// What the feed has brought a host of one segment.
struct Arrivals {
  // The slots that went into the ring by the deadline, in the order in which they did.
  std::vector<std::uint32_t> slots;
  // How many of them came before they were overdue: see overdue_at().
  std::size_t punctual = 0;
  std::vector<PlanDigest> plans;
  Histogram delays;

  void hear_plan(PlanDigest plan);

  // The slots of a segment of `budget` that were not among the first `count` to arrive.
  RangeSet missing_after(std::size_t count, std::uint32_t budget) const;
};

}  // namespace layercast::inline host
