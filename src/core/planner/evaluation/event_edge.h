// A segment that planned events touch is planned on one channel that is no better than theirs. Its
// phones meet each event only in the slots that it covers, and at their own seat in its range.
#pragma once

#include <cstdint>

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// A group's expected share in a segment that sends its target, from its share `as_planned` and a
// sample of paths that meet the events as phones do.
double success_under_events(const Scenario& scenario, std::uint32_t segment,
                            const Allocation& allocation, std::size_t group, double as_planned);

}  // namespace layercast::inline planner
