// A plan as people and scripts read it.
#pragma once

#include "planner/assessment.h"
#include "scenario/scenario.h"

namespace layercast {

struct PlanReport {
  const Scenario& scenario;
  Assessment assessment;
};

void print_plan_text(const PlanReport& report);
void print_plan_json(const PlanReport& report);

// On standard output. A refusal is also explained on standard error.
void print_plan(const PlanReport& report, bool json);

// A budget's bitrate on air, headers included.
double air_kbps(const Scenario& scenario, std::uint32_t slots);

}  // namespace layercast
