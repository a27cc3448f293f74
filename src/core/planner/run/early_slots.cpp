#include "core/planner/run/early_slots.h"

#include <algorithm>
#include <cmath>

#include "core/planner/segment/split.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {

std::uint32_t most_early_slots(const Problem& problem) {
  const Scenario& scenario = problem.scenario();
  const bool may_gain = scenario.video.comes_in_chunks() && problem.has_fades();
  return scenario.early_slots.value_or(may_gain ? kMaxBudget : 0);
}

std::optional<Policy> with_fitting_early_slots(const Policy& policy) {
  const Scenario& scenario = policy.problem().scenario();
  SlotOrder order = policy.tables->order();
  if (order.spread.early_slots == 0 || scenario.early_slots) return std::nullopt;
  const LayerSizes& sizes = policy.strata().front().sizes;
  const Split split = split_slots(policy, sizes);
  const double share = even_early_share(scenario.timing(), order.spread.ms);
  double packets = 0;
  for (std::size_t layer = 0;
       const LayerSupply& its : policy.problem().supplies(sizes, split.modes))
    packets += std::min<double>(share * split.packets[layer++], its.most_evenly());
  // Idle slots are spaced evenly over the block, and so take their part of the early ones.
  const auto slots =
      static_cast<std::uint32_t>(packets * policy.budget / std::max(policy.used_slots(), 1U));
  constexpr double kAbout = 1.03;
  if (order.spread.early_slots <= slots && slots <= kAbout * order.spread.early_slots)
    return std::nullopt;
  order.spread.early_slots = slots;
  return policy.with_order(order);
}

}  // namespace layercast::inline planner
