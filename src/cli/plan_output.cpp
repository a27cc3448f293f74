#include "cli/plan_output.h"

#include <fmt/core.h>

#include "cli/progress_line.h"
#include "core/coding/air.h"

namespace layercast::inline cli {

PlanReport::PlanReport(const Planner& planner, bool with_comparison)
    : scenario(planner.scenario()), assessment(assess(planner, progress_line())) {
  if (budget_too_small()) alternatives = what_would_fit(planner, assessment);
  if (with_comparison) comparison = compare(planner, assessment, progress_line());
}

double PlanReport::air_kbps(std::uint32_t slots) const {
  return 8.0 * slots * (scenario.packet_bytes + kHeaderBytes) / scenario.segment_ms;
}

void PlanReport::print(bool json) const {
  if (!json) return print_plan_text(*this);
  if (refused()) fmt::print(stderr, "{}", budget_text(*this));
  print_plan_json(*this);
}

}  // namespace layercast::inline cli
