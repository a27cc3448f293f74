// What it takes to send each judged phone its own target, as one stream.
//
// The link is ideal: each phone has the mode that suits it, a lost packet is sent again until it
// arrives, and feedback costs neither slots nor time. So a packet takes 1 / (1 - loss) slots on
// average. That mean is all that is counted, which flatters unicast where phones are few.
#pragma once

#include <span>

#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// For the segment that takes most. With `shed_peaks`, for all but the share 1 - `plan_for` of the
// segments. Infinite if some phone hears nothing of what it wants. `at_each_rate` has the same
// scenario at each of Wi-Fi's rates, whose frames count by their air time.
double unicast_slots(const Scenario& scenario, std::span<const Scenario> at_each_rate = {});

}  // namespace layercast::inline planner
