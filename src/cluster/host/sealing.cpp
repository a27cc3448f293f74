#include "cluster/host/sealing.h"

#include <algorithm>

#include "cluster/feed/timing.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline host {

std::uint32_t first_answered(const Scenario& scenario, const FeedSchedule& schedule,
                             Duration started, Duration learnt) {
  const SegmentTimes times = scenario.times();
  // A long spread puts turns off, and a kill must not excuse more for that.
  const Duration put_off = turn_of(scenario, 0).from - times.frame_length();
  const Duration grace = std::max(schedule.lead() / 2 - put_off, kShortestCut - times.block_end(0));
  return first_segment_after(scenario, std::min(learnt, started + grace));
}

Duration seal_time(const Scenario& scenario, std::uint32_t segment, bool finished) {
  return (finished ? turn_of(scenario, segment).to : scenario.deadline_of(segment)) + kSealDelay;
}

std::uint32_t first_not_owed(const Scenario& scenario, std::uint32_t unsealed, Duration time) {
  while (unsealed < scenario.segments && seal_time(scenario, unsealed, true) <= time) ++unsealed;
  return unsealed;
}

bool is_catching_up(Instant woke_at, Instant now) { return now < woke_at + kSealDelay; }

std::uint32_t leeway_in(const Scenario& scenario) {
  constexpr Duration kLongestDelay = std::chrono::seconds(2);
  return std::max<std::int64_t>(1, kLongestDelay / scenario.times().frame_length());
}

}  // namespace layercast::inline host
