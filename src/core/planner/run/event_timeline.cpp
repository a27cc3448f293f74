#include "core/planner/run/event_timeline.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/usual_spread.h"
#include "core/scenario/planned_events.h"

namespace layercast::inline planner {

std::optional<Scenario> settled_for_events(const Scenario& scenario) {
  if (scenario.unplanned_events() == scenario.events.size()) return std::nullopt;
  Scenario settled = scenario;
  const Scenario assumed = as_assumed(scenario);
  settled.spread_ms = scenario.spread_ms.value_or(usual_spread_ms(Problem(assumed)));
  std::vector<std::unique_ptr<Planner::Memory>> searches;
  for (const StruckSegments& struck : struck_by_planned_events(settled)) {
    searches.push_back(std::make_unique<Planner::Memory>(under_events(settled, struck),
                                                         FixedSpread{settled.spread_ms}, ""));
  }
  if (searches.empty()) return std::nullopt;
  std::vector<std::uint32_t> needs(searches.size());
  in_parallel(needs.size(), threads_for(scenario.budget), [&](std::size_t index) {
    needs[index] = searches[index]->budgets().own().slots().value_or(~0U);
  });
  const Policy neediest =
      searches[std::ranges::max_element(needs) - needs.begin()]->budgets().own().policy;
  settled.spread_edge = neediest.tables->order().spread.edge_percent;
  settled.coding.modes = neediest.problem().scenario().coding.modes;
  return settled;
}

}  // namespace layercast::inline planner
