#include "cluster/receiver/timetable.h"

#include <algorithm>
#include <cmath>

namespace layercast::inline receiver {

std::uint32_t first_segment_after(const Scenario& scenario, Duration time) {
  if (time < Duration::zero()) return 0;
  return std::min<std::int64_t>(time / scenario.start_of(1) + 1, scenario.segments);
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

std::uint32_t looks_per_block(std::uint32_t phones) {
  constexpr std::uint32_t kMostLooks = 12;
  return std::clamp<std::uint32_t>(static_cast<std::uint32_t>(std::sqrt(phones) / 2), 2,
                                   kMostLooks);
}

Duration next_look(const Scenario& scenario, std::uint32_t phones, std::uint32_t segment,
                   Duration now) {
  const SegmentTimes times = scenario.times();
  const std::uint32_t looks = looks_per_block(phones);
  for (std::uint32_t look = 1; look < looks; ++look) {
    const double left = 1 - static_cast<double>(look) / looks;
    Duration ahead = std::chrono::round<Duration>(times.block_end(0) * left * std::sqrt(left));
    if (look + 1 == looks) ahead = std::min(ahead, kLastEarlyLook);
    const Duration time = times.block_end(segment) - ahead;
    if (time > now) return time;
  }
  // The host rings when the block is complete, so this look is only for a host that is late.
  const Duration late = times.deadline(segment) - times.margin() / 2;
  return late > now ? late : times.deadline(segment);
}

}  // namespace layercast::inline receiver
