// What an allocation will deliver, corruption included. The scenario's spread must be settled. Its
// channels need not be those that the allocation was made for, and its events are left out.
#pragma once

#include <vector>

#include "core/coding/cost.h"
#include "core/planner/evaluation/reach.h"

namespace layercast::inline planner {

// For each group, the share of its judged phones that reach the target.
std::vector<double> mean_successes(const Scenario& scenario, const Allocation& allocation);

struct GroupPrediction {
  // Of the target layer, among the judged phones.
  double worst_success = 1;
  Certainty worst_certainty = Certainty::kExact;
  double mean_success = 1;
  Certainty mean_certainty = Certainty::kExact;
  // Over all of the group's phones.
  double mean_kbps = 0;
  Certainty kbps_certainty = Certainty::kExact;
  // The chance that a run of such segments misses its promise by bad luck.
  double risk = 0;
  // The part of it that is due to the cell's fades, which strike the other groups at the same time.
  double cell_risk = 0;
  // Whether the risk is as low as its trace is long enough to show, and would else be lower.
  bool trace_limits_risk = false;
};

struct Prediction {
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
  // That any group misses its promise.
  double risk = 0;
};

Prediction predict(const Scenario& scenario, const LayerSizes& sizes, const Allocation& allocation);

// Bounds the failure of the worst of the group's judged phones, at least as far as `plan_for`
// needs.
void predict_worst_phone(const Scenario& scenario, const Group& group, const UsedSlots& slots,
                         std::span<const PlacedLayer> needed, GroupPrediction& prediction);

// For each layer, to the mean phone.
std::vector<DecodeCost> decode_costs(const Scenario& scenario, const Allocation& allocation);

}  // namespace layercast::inline planner
