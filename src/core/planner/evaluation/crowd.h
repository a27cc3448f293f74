// Plain samples of the scenario's phones, for what a plan costs them on the whole.
#pragma once

#include <cstddef>

#include "core/planner/sampling/path_set.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Each word of the paths is one place in the crowd, at even steps through it. So the number of
// phones changes nothing unless it tips a step from one group to the next. The paths refer to the
// scenario and the slots.
PathSet crowd_paths(const Scenario& scenario, const UsedSlots& slots);

// Phones at even steps through the judged ones, `shift` of a step from the best.
PathMix across(const LossModel& loss, double coverage, double shift);

}  // namespace layercast::inline planner
