// The segments that planned events touch, as scenarios of their own for the planner.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "core/base/ranges.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// All segments that just these planned events touch.
struct StruckSegments {
  std::vector<std::size_t> events;
  RangeSet segments;

  std::vector<std::uint32_t> numbers() const;
};

// By their first segment. No segment is in two.
std::vector<StruckSegments> struck_by_planned_events(const Scenario& scenario);

// The cause, if no promise could be made for those segments.
std::optional<std::string> obstacle_to_planned_events(const Scenario& scenario);

// A run without events, whose groups have those events' losses all the time. Its length, sizes and
// moves are the scenario's, and its `part` is those segments.
Scenario under_events(const Scenario& scenario, const StruckSegments& struck);

// In such a scenario, whose spread is settled: whether one of its events may begin or end while
// this segment is on air.
bool is_at_edge_of_part(const Scenario& during, std::uint32_t segment);

}  // namespace layercast::inline scenario
