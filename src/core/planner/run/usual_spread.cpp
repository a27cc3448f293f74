#include "core/planner/run/usual_spread.h"

#include <algorithm>

namespace layercast::inline planner {

std::uint32_t usual_spread_ms(const Problem& problem) {
  const Scenario& scenario = problem.scenario();
  return std::min(scenario.deadline_ms * 3 / 4, kMaxSpreadSegments * scenario.segment_ms);
}

}  // namespace layercast::inline planner
