#include "core/planner/run/event_timeline.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/planner/run/fixed_bearers.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/usual_spread.h"
#include "core/scenario/planned_events.h"

namespace layercast::inline planner {
namespace {

using Parts = std::vector<std::unique_ptr<Planner::Memory>>;

// Those of the events, and last the run without them.
Parts parts_of(const Scenario& scenario, const FixedSpread& fixed, std::uint32_t most = ~0U) {
  Parts parts;
  for (const StruckSegments& struck : struck_by_planned_events(scenario))
    parts.push_back(
        std::make_unique<Planner::Memory>(under_events(scenario, struck), fixed, "", most));
  parts.push_back(std::make_unique<Planner::Memory>(scenario, fixed, "", most));
  return parts;
}

// With the edge and the modes of the event that needs most.
Scenario as_for_neediest(Scenario scenario, const Parts& parts) {
  std::vector<std::uint32_t> needs(parts.size() - 1);
  in_parallel(needs.size(), threads_for(scenario.budget),
              [&](std::size_t index) { needs[index] = parts[index]->budgets().own().need(); });
  const Policy neediest =
      parts[std::ranges::max_element(needs) - needs.begin()]->budgets().own().policy;
  scenario.spread_edge = neediest.tables->order().spread.edge_percent;
  scenario.coding.modes = neediest.problem().scenario().coding.modes;

  return scenario;
}

std::uint32_t slots_for_all(const Parts& parts) {
  std::vector<std::uint32_t> needs(parts.size());
  in_parallel(needs.size(), threads_for(parts.back()->given().budget),
              [&](std::size_t index) { needs[index] = parts[index]->min_slots().value_or(~0U); });
  return std::ranges::max(needs);
}

std::uint32_t slots_when_settled(const Scenario& settled) {
  return slots_for_all(parts_of(settled, {settled.spread_ms, settled.spread_edge}));
}

// Modes that suit one part may ruin another, so each choice is certified on all.
Scenario on_best_bearers(const Scenario& open, const Parts& parts) {
  Scenario best = as_for_neediest(open, parts);
  std::vector<Policy> with_choice;
  for (const auto& part : parts)
    with_choice.push_back(
        first_policy(part->problem(), {best.spread(), Profile::even(open.video.layers())}));
  const auto search = [&](const BearerModes& modes, std::uint32_t most) {
    Scenario rival = open;
    rival.coding.modes = modes;
    if (slots_for_all(parts_of(rival, {open.spread_ms}, most)) > most) return ~0U;
    rival = as_for_neediest(rival, parts_of(rival, {open.spread_ms}));
    const std::uint32_t slots = slots_when_settled(rival);
    if (slots <= most) best = std::move(rival);
    return slots;
  };
  const BearerModes first = best.coding.modes;
  try_rival_bearers(with_choice, first, slots_when_settled(best), search);
  return best;
}

}  // namespace

std::optional<Scenario> settled_for_events(const Scenario& scenario) {
  if (scenario.unplanned_events() == scenario.events.size()) return std::nullopt;
  Scenario open = scenario;
  const Scenario assumed = as_assumed(scenario);
  open.spread_ms = scenario.spread_ms.value_or(usual_spread_ms(Problem(assumed)));
  const Parts parts = parts_of(open, {open.spread_ms});
  if (parts.size() == 1) return std::nullopt;
  return lacks_bearers(scenario) ? on_best_bearers(open, parts) : as_for_neediest(open, parts);
}

}  // namespace layercast::inline planner
