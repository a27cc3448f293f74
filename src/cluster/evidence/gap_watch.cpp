#include "cluster/evidence/gap_watch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

namespace layercast::inline evidence {

// A quarter of the time allowed, or half of what a spread leaves of it.
Duration shortest_pause_in(const Scenario& scenario) {
  const SegmentTimes times = scenario.times();
  return std::clamp<Duration>(std::min(times.time_allowed() / 4, times.margin() / 2),
                              kBriefestPause, std::chrono::milliseconds(250));
}

GapWatch::GapWatch(Duration shortest_gap)
    : counts_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      shortest_gap_(shortest_gap),
      last_(take_reading()) {}

std::optional<Instant> GapWatch::find_gap() {
  const Reading before = std::exchange(last_, take_reading());
  const Instant due = before.at + std::exchange(excused_, {});
  idle_ = due - before.at;
  if (!before.busy || !last_.busy) {
    return last_.at - due < shortest_gap_ ? std::nullopt : std::optional(due);
  }

  // A hypervisor that is short of CPU steals time that neither count shows, in proportion to the
  // time that the thread is busy. So a gap must also outweigh that.
  const Duration busy = *last_.busy - *before.busy;
  idle_ = std::min(idle_, std::max(last_.at - before.at - busy, Duration::zero()));
  if (last_.at - due - busy < std::max(shortest_gap_, busy)) return std::nullopt;
  return due;
}

// Time off the CPU between the clock and the counts would fall in one reading's stretch for the
// first and the next one's for the second, so it means starting again.
GapWatch::Reading GapWatch::take_reading() const {
  while (true) {
    const Reading reading{BootClock::now(), time_running_or_queued()};
    if (BootClock::now() - reading.at < shortest_gap_ / 4) return reading;
  }
}

// The file holds the nanoseconds on a CPU, the nanoseconds in a run queue, and the number of turns
// on a CPU, which is 0 if the kernel does not count.
std::optional<Duration> GapWatch::time_running_or_queued() const {
  std::array<char, 80> text{};
  if (pread(counts_.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  char* rest = text.data();
  const Duration running(std::strtoll(rest, &rest, 10));
  const Duration queued(std::strtoll(rest, &rest, 10));
  if (std::strtoll(rest, &rest, 10) == 0) return std::nullopt;
  return running + queued;
}

}  // namespace layercast::inline evidence
