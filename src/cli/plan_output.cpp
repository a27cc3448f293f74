#include "cli/plan_output.h"

#include <cstdio>

#include "cli/progress_line.h"
#include "cli/scenario_options.h"
#include "core/planner/problem.h"
#include "results/verdict/shedding.h"

namespace layercast::inline cli {

PlanReport::PlanReport(const Planner& planner, bool with_comparison,
                       std::optional<std::uint32_t> segment)
    : assessment(assess(planner, progress_line())),
      scenario(planner.scenario()),
      sizes_vary(size_classes(scenario).size() > 1),
      shown(segment ? view_of(planner, *segment) : assessment.limiting),
      peaks(peaks_of(planner)),
      video_headroom(layercast::video_headroom(planner)),
      headrooms(headroom(planner)),
      cheaper(cheaper_decoding(planner, assessment)),
      single_mode(best_single_mode(planner)) {
  if (!assessment.feasible) alternatives = what_would_fit(planner, assessment, progress_line());
  if (with_comparison) comparison = compare(planner, assessment, progress_line());
}

void PlanReport::print(bool json) const {
  if (const auto note = shedding_note(scenario, peaks.shed); note && !refused())
    print_notes({*note});
  if (!json) return print_plan_text(*this);
  if (refused()) std::fputs(budget_text(*this).c_str(), stderr);
  print_plan_json(*this);
}

}  // namespace layercast::inline cli
