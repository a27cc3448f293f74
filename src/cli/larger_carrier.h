// The larger carriers of a standard that would fit, where all of the present one is too small.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/report/assessment.h"
#include "core/scenario/load.h"

namespace layercast::inline cli {

// Each is the least that is enough by itself.
struct LargerCarrier {
  std::optional<std::uint32_t> subframes;
  // In whole subframes on LTE, and else in steps of 5%.
  std::optional<double> share;
  std::optional<std::uint32_t> mhz;
  // Whether the scenario has a `budget`, which would have to go.
  bool has_budget = false;
};

// More subframes move the slots in time, and more MHz change the blocks and thresholds. So each
// offer is read from `request`, which gave `scenario`, and planned anew.
LargerCarrier larger_carrier(const Scenario& scenario, const Assessment& assessment,
                             const ScenarioRequest& request);

}  // namespace layercast::inline cli
