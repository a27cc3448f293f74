// What the planner says about a whole scenario, before any packet.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/planner/planner.h"
#include "core/planner/report/prediction.h"

namespace layercast::inline planner {

struct Assessment {
  // Whether every segment's plan keeps the promises.
  bool feasible = false;
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> min_budget;
  std::optional<std::uint32_t> min_budget_at_promise;
  // What the limiting segment's packets take on air at `min_budget`.
  std::optional<double> min_budget_kbps;
  // Empty if no group is promised anything.
  std::string limiting_group;
  std::uint32_t limiting_segment = 0;
  // The chance that the run misses a promise by bad luck, were every segment the limiting one.
  double risk = 0;

  // The rest describes the limiting segment, at the scenario's budget.
  Allocation allocation;
  // Of its packets, each with its header and in its own mode. Idle slots take nothing.
  double air_kbps = 0;
  std::vector<double> mean_multiply_adds;  // For each layer.
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
  // All of the above is for the channels that the planner was told of. Where the phones see others,
  // this is for those.
  std::optional<Prediction> with_bursts;
};

Assessment assess(const Planner& planner, const Progress& progress = no_progress);

// Whether a run must not start: the budget is too small, and the user has not insisted on it.
bool is_refused(const Scenario& scenario, const Assessment& assessment);

// The smallest budget alone.
std::optional<std::uint32_t> min_budget(const Scenario& scenario);

}  // namespace layercast::inline planner
