#include "cluster/receiver/timetable.h"

#include <algorithm>
#include <cmath>

#include "cluster/receiver/cohorts.h"
#include "core/base/random.h"

namespace layercast::inline receiver {

std::uint32_t first_segment_after(const Scenario& scenario, Duration time) {
  if (time < Duration::zero()) return 0;
  return std::min<std::int64_t>(time / scenario.start_of(1) + 1, scenario.segments);
}

std::uint32_t first_block_after(const Scenario& scenario, Duration time) {
  return first_segment_after(scenario, time - scenario.times().block_begin(0));
}

Duration last_decode_time(const Scenario& scenario, std::uint32_t segment) {
  constexpr Duration kMostSpared = std::chrono::milliseconds(5);
  const SegmentTimes times = scenario.times();
  return times.deadline(segment) - std::min(kMostSpared, times.margin() / 20);
}

Interval turn_of(const Scenario& scenario, std::uint32_t segment) {
  const SegmentTimes times = scenario.times();
  const Duration to = std::min(times.deadline(segment), times.block_end(segment + 1));
  return {to - std::min(times.time_allowed(), times.frame_length()), to};
}

std::uint32_t waves_for(const Scenario& scenario, std::uint32_t receivers, double cores) {
  constexpr Duration kTimeSlice = std::chrono::milliseconds(4);  // Of the kernel's scheduler.
  // Each may have a slice within an eighth of the margin.
  const double on_a_core = std::max<double>(1, scenario.times().margin() / (8.0 * kTimeSlice));
  return std::max(1.0, receivers / std::ceil(cores) / std::floor(on_a_core));
}

Duration patience_in(const SegmentTimes& times) {
  return (times.deadline(0) - times.opening(0)) / 16;
}

Duration longest_booking(const SegmentTimes& times) {
  return std::min(times.margin(), patience_in(times));
}

Duration wave_length(const SegmentTimes& times, std::uint32_t waves) {
  // The rest of a frame's time is slack, as it is when a run is sized.
  return times.frame_length() * 4 / 5 / waves;
}

Duration wave_delay(const Scenario& scenario, std::uint32_t waves, std::uint32_t number,
                    std::uint32_t segment) {
  const std::uint32_t first = Random(Stream::kPlayingOrder, {segment}).below(waves);
  return wave_length(scenario.times(), waves) *
         ((std::uint64_t{number} * stride_among(waves) + first) % waves);
}

}  // namespace layercast::inline receiver
