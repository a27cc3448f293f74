#include "core/planner/segment/policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {

LayerAllocation CodeRule::applied_to(const LayerAllocation& whole) const {
  constexpr double kMostCopies = 255;
  constexpr std::uint32_t kFewestSources = 4;
  const double sources = whole.source_packets;
  const double packets = whole.packets;
  if (unknowns_in_row == 0 || sources < kFewestSources || packets <= sources) return whole;
  const double dense = std::round(dense_heard * std::sqrt(sources) / 10 * packets / sources);
  if (sources + dense >= packets) return whole;
  const double copies =
      std::clamp(std::floor(copied_share * (packets - dense) / sources), 1.0, kMostCopies);
  // Each copy is another chance to hear a source packet.
  const double lost = whole_power(1 - sources / packets, static_cast<std::uint64_t>(copies));
  LayerAllocation coded = whole;
  coded.code = {.copies = static_cast<std::uint8_t>(copies),
                .weight = static_cast<std::uint32_t>(
                    std::clamp(std::round(unknowns_in_row / lost), 2.0, sources / 2)),
                .globals = static_cast<std::uint32_t>(dense)};
  return coded.is_valid() ? coded : whole;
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
  Policy changed = *this;
  changed.tables = std::make_shared<Tables>(other, tables->order(), tables->allowed(),
                                            tables->binding_promises());
  return changed;
}

Policy Policy::for_only(const Problem& segment) const {
  Policy alone = for_problem(segment).with_allowed(tables->allowed());
  alone.each_segment = true;
  return alone;
}

Timeline Policy::timeline() const {
  const Scenario& scenario = problem().scenario();
  const FrameTiming frame{budget, 1.0 * scenario.segment_ms, scenario.air};
  return {frame, tables->order().spread, scenario.deadline_ms};
}

}  // namespace layercast::inline planner
