#include "cli/plan_output.h"

#include <fmt/core.h>

#include "coding/air.h"

namespace layercast {

void print_plan(const PlanReport& report, bool json) {
  json ? print_plan_json(report) : print_plan_text(report);
}

double air_kbps(const Scenario& scenario, std::uint32_t slots) {
  return 8.0 * slots * (scenario.packet_bytes + kHeaderBytes) / scenario.segment_ms;
}

}  // namespace layercast
