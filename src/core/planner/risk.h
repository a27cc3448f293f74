// The chance that a group misses its promise over a whole run by bad luck alone.
#pragma once

#include <span>

#include "core/planner/bad_draw.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// What a plan aims to bring the risk down to, over all groups together.
inline constexpr double kAcceptedRisk = 1e-4;

// The chance that a judged phone misses its target in one segment.
struct GroupFailure {
  double mean = 0;
  double worst = 0;
  // The part of the mean that strikes many phones at once.
  BadDraw together;
};

// The mean loss of the group's judged phones.
double judged_loss(const Group& group);

// For the layers up to the group's target, of all of these.
BadDraw bad_draw_for(const Group& group, std::span<const LayerAllocation> layers);

// The chance that bad draws alone fail more phones than the gap from plan_for to the promise holds,
// or than a tenth of the promise's failures if that is more.
double risk_of_bad_draws(const Scenario& scenario, const BadDraw& together);

// Apart from bad draws, phones and segments are taken as independent, given where each phone sits.
double risk_of(const Scenario& scenario, const Group& group, const GroupFailure& failure);

}  // namespace layercast::inline planner
