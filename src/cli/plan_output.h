// A plan as people and scripts read it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/planner/alternatives.h"
#include "core/planner/assessment.h"
#include "core/planner/comparison.h"

namespace layercast::inline cli {

struct PlanReport {
  // Shows progress on standard error.
  PlanReport(const Planner& planner, bool with_comparison);

  bool budget_too_small() const { return assessment.min_budget.value_or(~0U) > scenario.budget; }
  bool refused() const { return is_refused(scenario, assessment); }
  // The bitrate of so many slots a segment, headers included.
  double air_kbps(std::uint32_t slots) const;

  // On standard output. With `json`, a refusal is also put into words on standard error.
  void print(bool json) const;

  const Scenario& scenario;
  Assessment assessment;
  // Only if the budget is too small.
  std::optional<Alternatives> alternatives;
  std::vector<Comparison> comparison;
};

void print_plan_text(const PlanReport& report);
void print_plan_json(const PlanReport& report);

// Whether the budget is enough, which one would be, and what else would fit.
std::string budget_text(const PlanReport& report);

}  // namespace layercast::inline cli
