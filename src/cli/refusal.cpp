#include "cli/refusal.h"

#include "cli/plan_output.h"
#include "cli/progress_line.h"
#include "cli/scenario_options.h"
#include "results/verdict/shedding.h"
#include "results/verdict/trimming.h"

namespace layercast::inline cli {

bool refuse_small_budget(const Planner& planner, const ScenarioRequest& request, bool json) {
  const std::jthread heartbeat = planning_heartbeat();
  if (must_refuse(planner, progress_line())) return print_plan(planner, request, {.json = json});
  if (const auto note = shedding_note(planner.scenario(), peaks_of(planner).shed))
    print_notes({*note});
  if (const auto note = trimming_note(planner.scenario())) print_notes({*note});
  return false;
}

}  // namespace layercast::inline cli
