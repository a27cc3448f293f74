#pragma once

#include "core/planner/made_once.h"
#include "core/planner/report/assessment.h"
#include "core/scenario/load.h"
#include "layercast/plan.h"

namespace layercast::inline api {

struct BroadcastPlan::State {
  explicit State(const LoadedScenario& loaded) : notes(loaded.notes), planner(layered(loaded)) {}

  // No header tells a decoder that a layer needs none below it.
  static const Scenario& layered(const LoadedScenario& loaded) {
    const Video& video = loaded.scenario.video;
    if (video.streams.size() > 1) throw BadInput("the library cannot send several streams");
    if (video.has_only_renditions()) throw BadInput("the library cannot send renditions");
    if (loaded.scenario.unplanned_events() < loaded.scenario.events.size())
      throw BadInput("the library cannot send planned events");
    return loaded.scenario;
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
