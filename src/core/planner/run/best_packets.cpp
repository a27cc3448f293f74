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
  part.coding.bearers = Bearers::kFree;
  part.plan_for = default_plan_for(part.promise);
  const Problem problem(part);
  const BudgetRequest request{.fixed = {part.spread_ms},
                              .sheds_peaks = part.shed_peaks || part.video.capped,
                              .only_estimates = true};
  const SmallestBudget found = smallest_budgets(problem, request).front();
  return found.is_estimate ? *part.carrier_share(found.policy.budget) : HUGE_VAL;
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
