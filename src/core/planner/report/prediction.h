// What a run will deliver over all its segments, with corruption and shed targets. The scenario's
// channels need not be those that it was planned for, and its events are left out.
#pragma once

#include <optional>
#include <vector>

#include "core/coding/cost.h"
#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// Of the segments that are not shed, from the success over all.
double failure_when_sent(double success, double shed);

// For each group, the share of its judged phones that reach the target where it is sent. It leaves
// out the segments at the edges of planned events.
std::vector<double> successes_when_sent(const Scenario& scenario, const PlannedRun& run,
                                        const Attendance& attendance = {});

// The same for one group in one segment. The scenario's spread must be settled.
double success_in_segment(const Scenario& scenario, const Group& group,
                          const Allocation& allocation);

struct GroupPrediction {
  // Of the target layer, among the judged phones.
  double worst_success = 1;
  Certainty worst_certainty = Certainty::kExact;
  double mean_success = 1;
  Certainty mean_certainty = Certainty::kExact;
  double judged_kbps = 0;
  // Over all of the group's phones.
  double mean_kbps = 0;
  Certainty kbps_certainty = Certainty::kExact;
  // The chance that the run misses its promise by bad luck.
  double risk = 0;
  // The part of it that is due to the cell's fades, which strike the other groups at the same time.
  double cell_risk = 0;
  // Whether the risk is as low as its trace is long enough to show, and would else be lower.
  bool trace_limits_risk = false;
};

// Of the worst phone of all groups with a target. Nothing if none has one.
std::optional<double> least_success(const Scenario& scenario,
                                    std::span<const GroupPrediction> groups);

struct Prediction {
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
  // That any group misses its promise.
  double risk = 0;
};

// `findings` are those of the run's certificate, if it has one for these channels.
Prediction predict(const Scenario& scenario, const PlannedRun& run,
                   std::span<const Finding> findings = {}, const Attendance& attendance = {});

// With only the worst phones' figures, which are bounded at least as far as `plan_for` needs.
std::vector<GroupPrediction> predict_worst_phones(const Scenario& scenario, const PlannedRun& run,
                                                  std::span<const Finding> findings = {});

// For each layer of one segment, to the mean phone. The scenario's spread must be settled.
std::vector<DecodeCost> decode_costs(const Scenario& scenario, const Allocation& allocation);

}  // namespace layercast::inline planner
