#include "core/planner/run/planner_memory.h"

#include <algorithm>

#include "core/planner/report/prediction.h"
#include "core/planner/run/first_search.h"
#include "core/planner/run/size_classes.h"

namespace layercast::inline planner {

Planner::Memory::Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint)
    : given_(scenario), fixed_(fixed), assumed_(as_assumed(scenario)), without_packets_(assumed_) {
  without_packets_.coding.packets.clear();
  if (hint.empty()) return;
  if (const std::optional<WarmStart> start = parse_warm_start(hint, assumed_)) {
    warm_start_.get([&] { return *start; });
  }
}

RunBudget& Planner::Memory::first_needed(const Progress& progress) {
  return needed_.get([&] { return RunBudget(without_packets_, fixed_, progress); });
}

const WarmStart& Planner::Memory::warm_start(const Progress& progress) {
  return warm_start_.get(
      [&] { return first_search(assumed_, first_needed(progress), fixed_, progress); });
}

const RunBudget& Planner::Memory::needed(const Progress& progress) {
  warm_start(progress);  // Which may raise it.
  return first_needed(progress);
}

bool Planner::Memory::is_enough(const Progress& progress) {
  return needed(progress).slots().value_or(~0U) <= given_.budget;
}

bool Planner::Memory::keeps_promises() {
  if (given_.coding.packets.empty()) return is_enough();
  return std::ranges::all_of(size_classes(assumed_, needed().lean().design),
                             [&](const SizeClass& each) { return plan(each.sizes).is_certified; });
}

const Scenario& Planner::Memory::settled() {
  return settled_.get([&] {
    Scenario scenario = given_;
    const Spread spread = fixed_.edge_percent ? given_.spread() : warm_start().rich.spread;
    scenario.spread_ms = spread.ms;
    scenario.spread_edge = spread.edge_percent;
    return scenario;
  });
}

SegmentPlan Planner::Memory::plan(const LayerSizes& sizes) {
  return segment(sizes)->plan.get(
      [&] { return SegmentSearch(assumed_, sizes, warm_start(), assumed_.budget).plan(); });
}

std::vector<double> Planner::Memory::mean_successes(const LayerSizes& sizes) {
  return segment(sizes)->mean_successes.get(
      [&] { return planner::mean_successes(settled(), plan(sizes).allocation); });
}

std::shared_ptr<Planner::Memory::Segment> Planner::Memory::segment(const LayerSizes& sizes) {
  constexpr std::size_t kMostSlotsKept = 8 << 20;
  const std::lock_guard lock(mutex_);
  if (segments_.size() * (given_.budget + 1024) > kMostSlotsKept && !segments_.contains(sizes))
    segments_.clear();
  std::shared_ptr<Segment>& segment = segments_[sizes];
  if (!segment) segment = std::make_shared<Segment>();
  return segment;
}

bool is_insisted_on(const Scenario& scenario) {
  return scenario.best_effort || !scenario.coding.packets.empty();
}

}  // namespace layercast::inline planner
