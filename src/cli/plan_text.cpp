#include <fmt/core.h>

#include "cli/plan_output.h"
#include "cli/table.h"
#include "results/words.h"

namespace layercast {

void print_plan_text(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  fmt::print("{}: {} slots are {}. The smallest budget is {}, set by {}.\n\n", scenario.name,
             scenario.budget, assessment.feasible ? "enough" : "too few",
             assessment.min_budget.value_or(0), assessment.limiting_group);
  std::vector<Row> rows{{"group", "worst phone", "mean"}};
  for (const Group& group : scenario.groups) {
    const GroupPrediction& prediction = assessment.groups[rows.size() - 1];
    rows.push_back(
        {group.name, percent(prediction.worst_success), percent(prediction.mean_success)});
  }
  print_table(rows);
}

}  // namespace layercast
