// A slow yardstick for the planner. It has no model of anything: it spreads packets evenly over the
// longest spread, tries moving them from each layer to each other one, and keeps what measures
// better. With modes it does so for every choice of them.
#pragma once

#include <optional>

#include "core/scenario/scenario.h"

namespace layercast {

// Whether it finds an allocation of the scenario's budget that keeps plan_for in segment 0.
bool plainly_keep_promises(const Scenario& scenario);

// The best mean bitrate among those, in kbit/s.
std::optional<double> plainly_raise_bitrate(const Scenario& scenario);

}  // namespace layercast
