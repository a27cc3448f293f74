// What the planner says about a whole scenario, before any packet.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/progress.h"
#include "coding/plan.h"
#include "planner/planner.h"

namespace layercast {

enum class Certainty { kExact, kBound, kSampled };

struct GroupPrediction {
  double worst_success = 0;
  Certainty worst_certainty = Certainty::kExact;
  double mean_success = 0;
  Certainty mean_certainty = Certainty::kExact;
  double mean_kbps = 0;
};

struct Assessment {
  bool feasible = false;
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> min_budget;
  std::optional<std::uint32_t> min_budget_at_promise;
  std::string limiting_group;
  std::uint32_t limiting_segment = 0;
  // The chance that the run misses a promise by bad luck.
  double risk = 0;

  // The rest describes the limiting segment, at the scenario's budget.
  Allocation allocation;
  std::vector<double> mean_multiply_adds;  // For each layer.
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
};

Assessment assess(const Planner& planner, const Progress& progress = no_progress);

}  // namespace layercast
