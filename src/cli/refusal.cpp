#include "cli/refusal.h"

#include "cli/plan_output.h"
#include "cli/progress_line.h"

namespace layercast::inline cli {

bool refuse_small_budget(const Planner& planner, bool json) {
  if (!must_refuse(planner, progress_line())) return false;
  PlanReport(planner, false).print(json);
  return true;
}

}  // namespace layercast::inline cli
