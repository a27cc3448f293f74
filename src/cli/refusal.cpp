#include "cli/refusal.h"

#include "cli/plan_output.h"
#include "cli/progress_line.h"

namespace layercast {

bool refuse_small_budget(const Planner& planner, bool json) {
  const Progress progress = progress_line();
  if (!must_refuse(planner, progress)) return false;
  print_plan({planner.scenario(), assess(planner, progress)}, json);
  return true;
}

}  // namespace layercast
