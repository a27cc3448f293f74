#include "core/scenario/scenario.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline scenario {

std::size_t Scenario::group_of(std::uint32_t phone) const {
  ensure(phone < phones());
  return std::ranges::upper_bound(groups, phone, {}, &Group::first_phone) - groups.begin() - 1;
}

void assume_independent(Scenario& scenario) {
  for (Group& group : scenario.groups) {
    group.assumed = without_bursts(group.assumed.value_or(group.loss));
  }
  scenario.assumption = Assumption::kIndependent;
}

Scenario as_assumed(Scenario scenario) {
  for (Group& group : scenario.groups) {
    if (group.assumed) group.loss = *std::exchange(group.assumed, std::nullopt);
  }
  scenario.assumption = Assumption::kNone;
  scenario.events.clear();
  return scenario;
}

}  // namespace layercast::inline scenario
