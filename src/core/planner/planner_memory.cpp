#include "core/planner/planner_memory.h"

#include "core/planner/prediction.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

LayerSizes largest_sizes(const Scenario& scenario) {
  LayerSizes largest = layer_sizes(scenario, 0);
  for (std::uint32_t segment = 1; segment < scenario.segments; ++segment) {
    LayerSizes sizes = layer_sizes(scenario, segment);
    if (total(sizes) > total(largest)) largest = std::move(sizes);
  }
  return largest;
}

}  // namespace

Planner::Memory::Memory(const Scenario& scenario, std::string_view hint)
    : scenario_(scenario), assumed_(as_assumed(scenario)) {
  if (!hint.empty()) recipe_.get([&] { return parse_recipe(hint); });
}

const Recipe& Planner::Memory::recipe(const Progress& progress) {
  return recipe_.get([&] {
    return find_recipe(Demand(assumed_, largest_sizes(assumed_), assumed_.plan_for), progress);
  });
}

const Crowds& Planner::Memory::crowds() {
  return crowds_.get([&] { return Crowds(assumed_); });
}

Choice Planner::Memory::choice(const LayerSizes& sizes) {
  return segment(sizes)->choice.get(
      [&] { return choose_allocation(assumed_, sizes, recipe(), crowds()); });
}

std::vector<double> Planner::Memory::mean_successes(const LayerSizes& sizes,
                                                    const Allocation& allocation) {
  // A run's prediction is the mean over its segments, so different ones share the effort.
  const std::uint32_t effort = divide_up(kFullEffort, different_segments(scenario_));
  return segment(sizes)->mean_successes.get(
      [&] { return layercast::mean_successes(scenario_, allocation, effort); });
}

std::shared_ptr<Planner::Memory::Segment> Planner::Memory::segment(const LayerSizes& sizes) {
  // Keeps memory flat over a run whose every segment differs.
  constexpr std::size_t kMostSlotsKept = 2'000'000;
  constexpr std::size_t kMostSegmentsKept = 1'000;
  const std::lock_guard lock(mutex_);
  if (const auto known = segments_.find(sizes); known != segments_.end()) return known->second;
  if (segments_.size() >= std::min(kMostSlotsKept / scenario_.budget, kMostSegmentsKept)) {
    segments_.clear();
  }
  return segments_[sizes] = std::make_shared<Segment>();
}

}  // namespace layercast::inline planner
