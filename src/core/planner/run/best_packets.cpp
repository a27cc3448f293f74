#include "core/planner/run/best_packets.h"

#include <algorithm>
#include <cmath>

#include "core/base/parallel.h"
#include "core/planner/run/smallest_budget.h"
#include "core/scenario/packet_choice.h"
#include "core/scenario/planned_events.h"

namespace layercast::inline planner {
namespace {

// Of the carrier, for the neediest segment of a run without events.
double expected_share(Scenario part) {
  part = as_assumed(std::move(part));

  part.plan_for = default_plan_for(part.promise);
  part.shed_peaks |= part.video.capped;
  const std::optional<std::uint32_t> slots = estimated_slots(part, {part.spread_ms});
  return slots ? *part.carrier_share(*slots) : HUGE_VAL;
}

}  // namespace

Scenario with_best_packets(const Scenario& scenario) {
  // Sturdier packets bear what nobody foresaw better, and are kinder to the upper layers.
  constexpr double kWorthwhile = 1.02;
  if (!scenario.packet_choice || scenario.packet_choice->shapes.size() == 1) return scenario;
  std::vector<Scenario> shaped = in_each_shape(scenario);
  std::vector<double> shares(shaped.size());
  in_parallel(shaped.size(), shaped.size(), [&](std::size_t index) {
    shares[index] = expected_share(shaped[index]);
    for (const StruckSegments& struck : struck_by_planned_events(shaped[index]))
      shares[index] = std::max(shares[index], expected_share(under_events(shaped[index], struck)));
  });
  const double enough = kWorthwhile * std::ranges::min(shares);
  const auto first = std::ranges::find_if(shares, [&](double share) { return share <= enough; });
  return std::move(shaped[first - shares.begin()]);
}

}  // namespace layercast::inline planner
