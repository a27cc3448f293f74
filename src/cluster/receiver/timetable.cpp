#include "cluster/receiver/timetable.h"

#include <algorithm>
#include <cmath>
#include <limits>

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

Duration next_look(const Scenario& scenario, std::uint32_t phones, std::uint32_t segment,
                   Duration now) {
  // Each look has a price of its own, which must stay small beside the phones' work.
  constexpr int kFinest = 16;
  const int fineness = std::clamp(static_cast<int>(std::sqrt(phones) / 4), 1, kFinest);
  const SegmentTimes times = scenario.times();
  // Backwards from the block's end, by the time that is left to the deadline.
  const auto earlier = [&](Duration left) {
    const Duration even = left + times.deadline(0) / fineness;
    const Duration grown = left + 4 * left / fineness;
    return grown <= times.frame_length() ? std::min(even, grown) : even;
  };
  const Duration most = times.deadline(segment) - std::max(now, times.frame_start(segment));
  Duration left = times.margin();
  Duration next = std::min(earlier(left), left + kLastEarlyLook);
  while (next < most) next = earlier(left = next);
  if (left > times.margin()) return times.deadline(segment) - left;
  // The host rings when the block is complete, so this look is only for a host that is late.
  const Duration late = times.deadline(segment) - times.margin() / 2;
  return late > now ? late : times.deadline(segment);
}

double spare_wanted(const Timeline& timeline, std::uint32_t slot) {
  // With this share of a frame left, one to spare for each that is lost.
  constexpr double kEvenAt = 0.45;
  // With more than this, hurrying would only add work.
  constexpr double kHurryFrom = 0.8;
  const Duration left = timeline.deadline(0) - timeline.start_of_slot(timeline.run_slot({0, slot}));
  const double frames = to_seconds(left) / to_seconds(timeline.frame_length());
  if (frames > kHurryFrom) return std::numeric_limits<double>::infinity();
  return (frames / kEvenAt) * (frames / kEvenAt);
}

}  // namespace layercast::inline receiver
