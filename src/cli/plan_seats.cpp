#include <fmt/core.h>

#include "cli/plan_output.h"
#include "core/planner/report/seat_layers.h"
#include "results/export/csv.h"

namespace layercast::inline cli {

std::string seats_csv(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const PromiseCheck keeps = promise_check(planner);
  std::string csv(kSeatsHeadings);
  for (const Group& group : scenario.groups) {
    const std::string name = csv_text(group.name);
    for (const SeatLayer& row : seat_layers(scenario, group, keeps)) {
      csv += fmt::format("{},{},{:.6g},{},{}\n", name, row.seat, row.sinr_db,
                         row.is_covered ? 1 : 0, row.layer);
    }
  }
  return csv;
}

}  // namespace layercast::inline cli
