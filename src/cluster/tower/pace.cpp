#include "cluster/tower/pace.h"

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {

void Pace::took(Duration time) {
  second_slowest_ = std::max(second_slowest_, std::min(slowest_, time));
  slowest_ = std::max(slowest_, time);
}

bool Pace::is_slow(const FeedSchedule& schedule) const {
  return kCatchUpSpeed * second_slowest_ > schedule.timeline().frame_length();
}

std::uint32_t Pace::first_in_reach(const FeedSchedule& schedule, Duration time) const {
  if (!is_slow(schedule)) return schedule.oldest_on_air(time);
  const Duration ready = time + 2 * second_slowest_ + kBeat;
  return schedule.frame_at(ready + schedule.timeline().frame_length());
}

}  // namespace layercast::inline tower
