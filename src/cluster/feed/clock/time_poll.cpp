#include "cluster/feed/clock/time_poll.h"

#include <algorithm>
#include <vector>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {

std::optional<TimeAnswer> TimePoll::hear(const std::string& child, const TimeAnswer& answer,
                                         Instant now) {
  if (children_.empty()) opened_at_ = now;
  children_[child].learn(answer, now, {.rank = TimeRank::kHearsay});
  if (now - opened_at_ < kPollOfChildren) return std::nullopt;
  // Of two it takes the later, since a freeze only ever puts a clock behind.
  const auto median = [&](Duration (RunClock::*bound)(Instant) const) {
    std::vector<Duration> times;
    times.reserve(children_.size());
    for (const auto& [name, estimate] : children_) times.push_back((*estimate.clock().*bound)(now));
    std::ranges::sort(times);
    return times[times.size() / 2];
  };
  return TimeAnswer{now, median(&RunClock::at_least), median(&RunClock::at_most)};
}

}  // namespace layercast::inline feed
