#include "cluster/receiver/timetable.h"

#include <algorithm>

namespace layercast::inline receiver {

std::uint32_t first_segment_after(const Scenario& scenario, Duration time) {
  if (time < Duration::zero()) return 0;
  return std::min<std::int64_t>(time / scenario.start_of(1) + 1, scenario.segments);
}

Interval turn_of(const Scenario& scenario, std::uint32_t segment) {
  return {scenario.start_of(segment + 1),
          std::min(scenario.deadline_of(segment), scenario.start_of(segment + 2))};
}

Duration overdue_at(const Scenario& scenario, std::uint32_t segment) {
  const Duration allowed = std::chrono::milliseconds(scenario.deadline_ms);
  return scenario.start_of(segment + 1) + allowed / 4;
}

Range turns_in(const Scenario& scenario, Interval interval) {
  const Interval first = turn_of(scenario, 0);
  return {first_segment_after(scenario, interval.from - first.to),
          first_segment_after(scenario, interval.to - first.from)};
}

}  // namespace layercast::inline receiver
