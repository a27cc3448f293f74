// How light each layer's rows may be, by the tables. A certificate must still judge the result.
//
// The law is the tail of the packets that a phone needs beyond K. So the tables tell what a code
// costs, from the same packets with K + 1, K + 2, ... sources.
#pragma once

#include <span>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// A layer with few packets has no room for the dense rows of the lowest grades. It then gets the
// sturdiest code that it can have, if that wastes little.
LayerCode code_in_grade(LayerSize size, std::uint8_t grade);

// By how much each binding promise's failure may rise, and the share of the bitrate missed.
struct Room {
  std::vector<double> failures;
  double missed = 0;
};

// Raises the grades of the layers that have one, each time where that saves most terms for the
// room that it takes. The rises are means over the run's classes, from the codes that it has.
Grades lighter_grades(const PlannedRun& run, Grades grades, Room room);

}  // namespace layercast::inline planner
