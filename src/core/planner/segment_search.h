// One segment's allocation at the scenario's budget. In order of priority it keeps the promises,
// lowers the run's risk, raises the mean bitrate and lowers the decoding work.
#pragma once

#include <optional>

#include "core/coding/plan.h"
#include "core/planner/crowd.h"
#include "core/planner/examiner.h"
#include "core/planner/recipe.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

struct Choice {
  Allocation allocation;
  // For the promises of Demand(scenario, sizes, plan_for). Only if they are all kept.
  std::optional<Certificate> certificate;
};

// Wherever fit() finds the budget enough, the choice has a certificate, unless the packets are
// the user's own. With too small a budget it keeps the promises for as many layers as it can.
Choice choose_allocation(const Scenario& scenario, const LayerSizes& sizes, const Recipe& recipe,
                         const Crowds& crowds);

// Lowers every target above `layers` to it.
Scenario with_targets_up_to(Scenario scenario, std::uint32_t layers);

}  // namespace layercast::inline planner
