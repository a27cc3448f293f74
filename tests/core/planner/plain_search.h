// A slow yardstick for the planner. It has no model of anything: it spreads packets evenly, tries
// moving them from each layer to each other one, and keeps what measures better.
#pragma once

#include <cstdint>
#include <optional>

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast {

// An allocation of the scenario's budget that keeps plan_for in segment 0, if it finds one.
std::optional<Allocation> plainly_keep_promises(const Scenario& scenario);

// The allocation with the best mean bitrate among those.
std::optional<Allocation> plainly_raise_bitrate(const Scenario& scenario);

}  // namespace layercast
