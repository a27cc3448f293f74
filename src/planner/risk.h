// The chance that a group misses its promise over a whole run by bad luck alone.
#pragma once

#include "scenario/scenario.h"

namespace layercast {

// What a plan aims to bring the risk down to, over all groups together.
inline constexpr double kAcceptedRisk = 1e-4;

// From the chance that a judged phone misses the target in one segment: on average, and at the
// worst seat. Phones and segments are taken as independent, given where each phone sits.
double risk_of(const Scenario& scenario, const Group& group, double mean_failure,
               double worst_failure);

}  // namespace layercast
