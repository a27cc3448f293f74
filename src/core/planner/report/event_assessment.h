// What holds for a whole run, from what holds outside its planned events and during each.
#pragma once

#include <span>

#include "core/planner/report/assessment.h"

namespace layercast::inline planner {

// `parts` has that of the run without events, and then that of each event plan. Shares and bitrates
// are means over the segments. Each part's risk is that of a whole run like it, so the run's is
// taken as the highest.
Assessment over_all_parts(const Planner& planner, std::span<const Assessment> parts);

}  // namespace layercast::inline planner
