// What the planner's tests read off a plan.
#pragma once

#include <algorithm>
#include <numeric>

#include "core/planner/evaluation/cases.h"
#include "core/planner/report/assessment.h"
#include "core/scenario/source.h"

namespace layercast {

inline Plan plan_of(const Planner& planner, std::uint32_t segment = 0) {
  return planner.plan(1, segment, read_layers(planner.scenario(), segment));
}

// A run in which every segment is these layers. It refers to them and to the slots.
inline Cases one_case(const UsedSlots& slots, std::span<const PlacedLayer> layers) {
  return {.slots = slots,
          .key = slots.size(),
          .weights = {1},
          .needed = [layers](std::size_t /*index*/) { return NeededLayers{layers}; },
          .picks =
              [](std::size_t count, std::uint64_t /*key*/) {
                return std::vector(count, Pick{0, 1.0 / static_cast<double>(count)});
              }};
}

// The mean phone's multiply-adds in the limiting segment.
inline double work_of(const Assessment& assessment) {
  const std::vector<double>& work = assessment.limiting.mean_multiply_adds;
  return std::accumulate(work.begin(), work.end(), 0.0);
}

// The group's worst phone surely misses its target this often, by paths that no planner has seen.
inline double least_worst_failure(const Scenario& scenario, const Allocation& allocation,
                                  const Group& group) {
  constexpr double kErrors = 4;
  if (group.target_layer == 0) return 0;
  const Broadcast broadcast(scenario.timeline(), allocation, scenario.ladder_of(group));
  double worst = 0;
  for (const PhoneModel& phone : worst_candidates(group, scenario.segments)) {
    const Odds odds = Evaluator(broadcast.slots, phone, {.batches = 64, .key = 1})
                          .odds(broadcast.needed_for(group.target_layer, group.loss));
    worst = std::max(worst, odds.failure - kErrors * odds.error);
  }
  return worst;
}

}  // namespace layercast
