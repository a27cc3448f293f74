// What an allocation will deliver, corruption included.
#pragma once

#include <span>
#include <vector>

#include "core/coding/plan.h"
#include "core/planner/certainty.h"
#include "core/planner/schedule.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// The chance of getting each layer and all below it. Entry 0, for no layer, is 1.
struct Reach {
  std::vector<double> chance;
  std::vector<Certainty> certainty;

  double mean_kbps(const Scenario& scenario, const LayerSizes& sizes) const;
};

// Multiplies the sampled paths. Four times the effort halves the sampling error.
inline constexpr std::uint32_t kUsualEffort = 4;
inline constexpr std::uint32_t kFullEffort = 12;

// For the phone at `placement`.
Reach reach_at(const Scenario& scenario, const LossModel& loss, double placement,
               std::span<const PlacedLayer> layers, std::uint32_t effort = kUsualEffort);

// Averaged over the phones between two placements.
Reach reach_over(const Scenario& scenario, const LossModel& loss, double from, double to,
                 std::span<const PlacedLayer> layers, std::uint32_t effort = kUsualEffort);

// For each group, the share of its judged phones that reach the target.
std::vector<double> mean_successes(const Scenario& scenario, const Allocation& allocation,
                                   std::uint32_t effort);

struct GroupPrediction {
  // Of the target layer, among the judged phones.
  double worst_success = 0;
  Certainty worst_certainty = Certainty::kExact;
  double mean_success = 0;
  Certainty mean_certainty = Certainty::kExact;
  // Over all of the group's phones.
  double mean_kbps = 0;
  Certainty kbps_certainty = Certainty::kExact;
};

struct Prediction {
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
  // The chance that a run of such segments misses a promise by bad luck.
  double risk = 0;
};

// Under the scenario's channels, which need not be those that the allocation was made for.
Prediction predict(const Scenario& scenario, const LayerSizes& sizes, const Allocation& allocation);

}  // namespace layercast::inline planner
