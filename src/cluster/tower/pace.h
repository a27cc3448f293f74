// Which segment a stage of a tower, such as planning, should take next when it has fallen behind.
// One that is slower than the air would be late for every segment if it kept taking the oldest.
#pragma once

#include <cstdint>

#include "cluster/feed/protocol/feed_schedule.h"

namespace layercast::inline tower {

// A tower that is behind makes up for it at this many times the speed of the air.
inline constexpr int kCatchUpSpeed = 2;

class Pace {
 public:
  // The stage has finished a segment.
  void took(Duration time);
  // It has nothing left to do.
  void caught_up() { *this = {}; }

  // Too slow to catch up.
  bool is_slow(const FeedSchedule& schedule) const;

  // A stage that is quick enough to catch up takes even a block that has begun. A slower one takes
  // the first that it can finish with as much time again to spare. `time` is the run time.
  std::uint32_t first_in_reach(const FeedSchedule& schedule, Duration time) const;

 private:
  // Since it last caught up. The slowest may have been a pause or an outage, so the next one
  // counts.
  Duration slowest_{};
  Duration second_slowest_{};
};

}  // namespace layercast::inline tower
