#include "cluster/receiver/timetable.h"

#include <algorithm>

namespace layercast::inline receiver {

std::uint32_t first_segment_after(const Scenario& scenario, Duration time) {
  if (time < Duration::zero()) return 0;
  return std::min<std::int64_t>(time / scenario.start_of(1) + 1, scenario.segments);
}

Interval turn_of(const Scenario& scenario, std::uint32_t segment) {
  const SegmentTimes times = scenario.times();
  const Duration to = std::min(times.deadline(segment), times.block_end(segment + 1));
  return {to - std::min(times.time_allowed(), times.frame_length()), to};
}

Duration overdue_at(const Scenario& scenario, std::uint32_t segment) {
  return scenario.times().block_end(segment) + scenario.times().margin() / 4;
}

Range turns_in(const Scenario& scenario, Interval interval) {
  const Interval first = turn_of(scenario, 0);
  return {first_segment_after(scenario, interval.from - first.to),
          first_segment_after(scenario, interval.to - first.from)};
}

}  // namespace layercast::inline receiver
