#include "receiver/gap_watch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A quarter of the time allowed for decoding, but well above the kernel's tick, by which the counts
// may lag.
Duration shortest_gap_in(const Scenario& scenario) {
  return std::clamp<Duration>(std::chrono::milliseconds(scenario.deadline_ms) / 4, 50ms, 250ms);
}

}  // namespace

GapWatch::GapWatch(const Scenario& scenario)
    : counts_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      shortest_gap_(shortest_gap_in(scenario)),
      last_busy_(time_running_or_queued()),
      last_look_(BootClock::now()) {}

std::optional<Instant> GapWatch::find_gap() {
  // The clock is read on both sides of the counts, so that being descheduled in between can only
  // hide a gap and never make one.
  const Instant now = BootClock::now();
  const std::optional<Duration> before = std::exchange(last_busy_, time_running_or_queued());
  const Instant due = std::exchange(last_look_, BootClock::now()) + std::exchange(excused_, {});
  if (!before || !last_busy_) return std::nullopt;

  // A hypervisor that is short of CPU steals time that neither count shows, in proportion to the
  // time that the thread is busy. So a gap must also outweigh that.
  const Duration busy = *last_busy_ - *before;
  if (now - due - busy < std::max(shortest_gap_, busy)) return std::nullopt;
  return due;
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

}  // namespace layercast
