#pragma once

#include "core/base/made_once.h"
#include "core/planner/report/assessment.h"
#include "core/scenario/load.h"
#include "layercast/plan.h"

namespace layercast::inline api {

struct BroadcastPlan::State {
  explicit State(const LoadedScenario& loaded)
      : notes(loaded.notes), planner(sendable(loaded.scenario)) {}
  // Of a sendable() scenario.
  explicit State(Planner made) : planner(std::move(made)) {}

  // A planned event has a time in a run, and a broadcast has no such clock.
  static const Scenario& sendable(const Scenario& scenario) {
    if (scenario.unplanned_events() < scenario.events.size())
      throw BadInput("the library cannot send planned events");
    return scenario;
  }

  // Throws std::out_of_range if the segment's times would overflow.
  void check_number(std::uint32_t segment) const;
  const std::optional<Cap>& cap() const;

  std::vector<std::string> notes;
  Planner planner;
  Assessment assessment = assess(planner);
  Timeline timeline = planner.scenario().timeline();
  mutable MadeOnce<std::optional<Cap>> known_cap;
};

}  // namespace layercast::inline api
