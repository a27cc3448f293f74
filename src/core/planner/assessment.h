// What the planner says about a whole scenario, before any packet.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/base/progress.h"
#include "core/coding/plan.h"
#include "core/planner/planner.h"
#include "core/planner/prediction.h"

namespace layercast::inline planner {

struct Assessment {
  // Whether the plans reach plan_for for every group's worst phone.
  bool feasible = false;
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> min_budget;
  std::optional<std::uint32_t> min_budget_at_promise;
  // Empty if no group is promised anything.
  std::string limiting_group;
  std::uint32_t limiting_segment = 0;
  // The chance that the run misses a promise by bad luck, were every segment the limiting one.
  double risk = 0;

  // The rest describes the limiting segment, at the scenario's budget.
  Allocation allocation;
  std::vector<double> mean_multiply_adds;  // For each layer.
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
  // Under assume_independent, all of the above takes losses as independent. This does not.
  std::optional<Prediction> with_bursts;
};

Assessment assess(const Planner& planner, const Progress& progress = no_progress);

// Whether a run must not start: the budget is too small, and the user has not insisted on it.
bool is_refused(const Scenario& scenario, const Assessment& assessment);

// The same answer, without the rest of the assessment.
bool must_refuse(const Planner& planner, const Progress& progress = no_progress);

}  // namespace layercast::inline planner
