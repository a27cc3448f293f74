#include "cli/plan_output.h"

#include <fmt/core.h>

#include "cli/progress_line.h"

namespace layercast::inline cli {

PlanReport::PlanReport(const Planner& planner, bool with_comparison)
    : assessment(assess(planner, progress_line())),
      scenario(planner.scenario()),
      headrooms(headroom(scenario, assessment.allocation)),
      cheaper(cheaper_decoding(planner, assessment)),
      single_mode(best_single_mode(planner)) {
  if (!assessment.feasible) alternatives = what_would_fit(planner, assessment);
  if (with_comparison) comparison = compare(planner, assessment, progress_line());
}

void PlanReport::print(bool json) const {
  if (!json) return print_plan_text(*this);
  if (refused()) fmt::print(stderr, "{}", budget_text(*this));
  print_plan_json(*this);
}

}  // namespace layercast::inline cli
