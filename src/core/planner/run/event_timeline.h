// A run has one spread and one set of bearers, however many plans its events need.
#pragma once

#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// With the spread and the edge that suit the neediest of the planned events, and the modes of fixed
// bearers in which the whole run needs least. They are the same for any budget. Nothing if no such
// event touches a segment.
std::optional<Scenario> settled_for_events(const Scenario& scenario);

}  // namespace layercast::inline planner
