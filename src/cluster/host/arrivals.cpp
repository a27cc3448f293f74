#include "cluster/host/arrivals.h"

#include <algorithm>
#include <span>

namespace layercast::inline host {

void Arrivals::hear_plan(PlanDigest plan) {
  if (std::ranges::find(plans, plan) == plans.end()) plans.push_back(plan);
}

RangeSet Arrivals::missing_after(std::size_t count, std::uint32_t budget) const {
  const std::span<const std::uint32_t> early =
      std::span(slots).first(std::min(count, slots.size()));
  if (early.size() == budget) return {};
  RangeSet missing({0, budget});
  for (const std::uint32_t slot : early) missing.remove(Range::only(slot));
  return missing;
}

}  // namespace layercast::inline host
