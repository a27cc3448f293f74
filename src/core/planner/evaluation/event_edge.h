// A segment at the edge of a planned event is planned as if it lay wholly within it, but its phones
// meet the event only in some slots.
#pragma once

#include <cstdint>

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// A group's expected share in a segment that sends its target, if it is `wholly_struck` with the
// planned events on all slots. The failures shrink as they do on a sample of paths that meet the
// events both ways. Where that has none, they stay.
double success_at_event_edge(const Scenario& scenario, std::uint32_t segment,
                             const Allocation& allocation, std::size_t group, double wholly_struck);

}  // namespace layercast::inline planner
