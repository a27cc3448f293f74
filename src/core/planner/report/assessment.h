// What the planner says about a whole scenario, before any packet.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/planner/planner.h"
#include "core/planner/report/prediction.h"

namespace layercast::inline planner {

// One segment's plan, at the scenario's budget.
struct SegmentView {
  std::uint32_t segment = 0;
  Allocation allocation;
  std::vector<double> mean_multiply_adds;  // For each layer.
};

SegmentView view_of(const Planner& planner, std::uint32_t segment);

// The segments of one of the planner's event plans, or all the others.
struct RunPart {
  std::optional<std::uint32_t> min_budget;
  double mean_kbps = 0;
};

// All of it describes the run, but for `limiting`.
struct Assessment {
  // Whether the run keeps the promises.
  bool feasible = false;
  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> min_budget;
  std::optional<std::uint32_t> min_budget_at_promise;
  std::optional<std::uint32_t> peak_budget;
  // The fixed bearers of those three, if there are any. The plan may have others.
  std::vector<std::uint8_t> min_budget_modes;
  // What the packets take on air at `min_budget`, and the same with signatures, UDP and IP.
  std::optional<double> min_budget_kbps;
  std::optional<double> wire_kbps;
  // Empty if no group is promised anything.
  std::string limiting_group;
  // The segment that needs the most slots.
  SegmentView limiting;
  // The chance that the run misses a promise by bad luck.
  double risk = 0;
  // Of the packets, each with its header and in its own mode. Idle slots take nothing.
  double air_kbps = 0;
  // Those of the budget that are not idle.
  std::uint32_t used_slots = 0;
  std::vector<GroupPrediction> groups;
  double mean_kbps = 0;
  // All of the above is for the channels that the planner was told of. Where the phones see others,
  // this is for those.
  std::optional<Prediction> with_bursts;
  // Only with planned events: the rest of the run, and then each event plan.
  std::vector<RunPart> parts;
};

Assessment assess(const Planner& planner, const Progress& progress = no_progress);

// Whether a run must not start: the budget is too small, and the user has not insisted on it.
bool is_refused(const Scenario& scenario, const Assessment& assessment);

// The smallest budget alone.
std::optional<std::uint32_t> min_budget(const Scenario& scenario);

}  // namespace layercast::inline planner
