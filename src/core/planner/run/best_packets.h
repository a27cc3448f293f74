// Chooses among the shapes that a standard carrier's packets can have: how many subframes each
// spans, or Wi-Fi's rate. The rest of the planner sees only the scenario in that shape, and
// certifies it like any other. So no promise rests on the choice.
#pragma once

#include "core/scenario/load.h"

namespace layercast::inline planner {

// In the shape for which the tables expect the least air time, whatever `plan_for` is, among
// those with room for the `budget`. So the smallest budgets, with a margin and without, hold when
// the user sets them. If that shape is expected to pass the carrier, all are asked again.
// A `budget` that is too small for that rate of Wi-Fi gets the fastest slower one that it fits.
Scenario with_best_packets(const Scenario& scenario);

// As every command loads a scenario.
inline LoadedScenario load_with_best_packets(const ScenarioRequest& request) {
  return load_scenario(request, with_best_packets);
}

}  // namespace layercast::inline planner
