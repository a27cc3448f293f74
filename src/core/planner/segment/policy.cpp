#include "core/planner/segment/policy.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/chance.h"

namespace layercast::inline planner {

double waste_of(std::uint8_t grade) {
  return grade == 0 ? 0 : 0.002 * whole_power(1.3, grade - kSturdyGrade);
}

double Policy::cost_of(std::span<const double> failures) const {
  double cost = 0;
  for (std::size_t binding = 0; binding < terms.size(); ++binding)
    cost += terms[binding].price * failures[binding];
  return cost;
}

double Policy::cost_at_aims() const {
  double cost = 0;
  for (const Terms& each : terms) cost += each.price * each.aim;
  return cost;
}

std::uint32_t Policy::used_slots() const {
  const Packets& own = problem().scenario().coding.packets;
  return has_own_packets ? std::accumulate(own.begin(), own.end(), 0U)
                         : std::min(budget, most_slots);
}

Policy Policy::with_tables(SlotOrder order, std::vector<std::uint32_t> binding_promises) const {
  Policy changed = *this;
  changed.tables = std::make_shared<Tables>(problem(), std::move(order), tables->allowed(),
                                            std::move(binding_promises));
  const double low_price =
      terms.empty() ? 1 : std::ranges::max(terms, {}, &Terms::price).price / 100;
  for (std::size_t binding = terms.size(); binding < changed.tables->binding_promises().size();
       ++binding)
    changed.terms.push_back({low_price, tables->allowed()[changed.tables->promise(binding).group]});
  return changed;
}

Policy Policy::with_only(const std::vector<bool>& stays) const {
  if (std::ranges::count(stays, false) == 0) return *this;
  Policy fewer = *this;
  fewer.terms.clear();
  std::vector<std::uint32_t> binding_promises;
  for (std::size_t binding = 0; binding < terms.size(); ++binding) {
    if (!stays[binding]) continue;
    fewer.terms.push_back(terms[binding]);
    binding_promises.push_back(tables->binding_promises()[binding]);
  }
  return fewer.with_tables(tables->order(), std::move(binding_promises));
}

Policy Policy::at_budget(std::uint32_t slots) const {
  const double tolerance = problem().counts_slots() ? 1.04 : 1.5;
  SlotOrder order = tables->order();
  const std::uint32_t made_for =
      std::exchange(order.budget, problem().counts_slots() ? slots : std::min(slots, most_slots));
  const bool will_do = order.budget <= tolerance * made_for && made_for <= tolerance * order.budget;
  Policy changed = will_do ? *this : with_order(std::move(order));
  changed.budget = slots;
  return changed;
}

std::uint32_t Policy::most_slots_for(const LayerSizes& sizes, std::uint32_t needed) const {
  constexpr double kTimesNeeded = 8;
  constexpr double kAlways = 4096;
  double slots = 0;
  for (std::size_t layer = 0; layer < sizes.size(); ++layer)
    slots += tables->ample_packets(sizes, layer, tables->leanest_mode(sizes, layer));
  return static_cast<std::uint32_t>(std::clamp<double>(
      kTimesNeeded * std::max<double>(slots, needed), kAlways, std::max<double>(kAlways, budget)));
}

Policy Policy::with_allowed(std::vector<double> allowed) const {
  Policy changed = *this;
  for (std::size_t binding = 0; binding < terms.size(); ++binding)
    changed.terms[binding].aim = allowed[tables->promise(binding).group];
  if (allowed != tables->allowed())
    changed.tables = std::make_shared<Tables>(problem(), tables->order(), std::move(allowed),
                                              tables->binding_promises());
  return changed;
}

Policy Policy::for_problem(const Problem& other) const {
  const Problem& bound =
      lacks_bearers(other.scenario()) ? other.on_bearers(problem().scenario().coding.modes) : other;
  Policy changed = *this;
  changed.tables = std::make_shared<Tables>(bound.under(problem().restriction()), tables->order(),
                                            tables->allowed(), tables->binding_promises());
  return changed;
}

Policy Policy::for_only(const LayerSizes& sizes) const {
  Policy alone = with_allowed(tables->allowed());
  alone.only = std::make_shared<const SizeClass>(SizeClass{sizes});
  alone.each_segment = true;
  return alone;
}

Policy Policy::for_all() const {
  Policy all = *this;
  all.only.reset();
  return all;
}

Policy Policy::shedding() const {
  Policy changed = *this;
  changed.each_segment = has_one_plan();
  return changed;
}

Timeline Policy::timeline() const {
  const Scenario& scenario = problem().scenario();
  const FrameTiming frame{budget, 1.0 * scenario.segment_ms, scenario.air};
  return {frame, tables->order().spread, scenario.deadline_ms};
}

}  // namespace layercast::inline planner
