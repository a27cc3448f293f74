// A plan as people and scripts read it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/planner/report/advice.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/report/assessment.h"
#include "core/planner/report/comparison.h"
#include "core/planner/report/headroom.h"
#include "core/planner/report/peaks.h"

namespace layercast::inline cli {

struct PlanReport {
  // Shows progress on standard error. Without a `segment`, it shows the one that needs most.
  explicit PlanReport(const Planner& planner, bool with_comparison = false,
                      std::optional<std::uint32_t> segment = std::nullopt);

  bool refused() const { return is_refused(scenario, assessment); }

  // On standard output. With `json`, a refusal is also put into words on standard error.
  void print(bool json) const;

  Assessment assessment;
  const Scenario& scenario;
  bool sizes_vary;
  SegmentView shown;
  Peaks peaks;
  // These two are on the channels that the phones see.
  std::optional<double> video_headroom;
  std::vector<Headroom> headrooms;
  std::optional<CheaperDecoding> cheaper;
  std::optional<SingleMode> single_mode;
  // Only if the budget, or the user's own packets, are too few.
  std::optional<Alternatives> alternatives;
  std::vector<Comparison> comparison;
};

void print_plan_text(const PlanReport& report);
// What the largest segments need, and which targets they shed.
void print_peaks(const PlanReport& report);
void print_plan_json(const PlanReport& report);

// Whether the budget is enough, which one would be, and what else would fit.
std::string budget_text(const PlanReport& report);

}  // namespace layercast::inline cli
