#include "os/thread_usage.h"

#include <sys/resource.h>

#include <algorithm>
#include <ctime>

namespace layercast::inline os {
namespace {

// The calling thread's user and system time as the timer's ticks have charged it. The C library has
// no name for this clock. Linux's is MAKE_THREAD_CPUCLOCK(0, CPUCLOCK_PROF).
constexpr clockid_t kSampledClock = -4;

std::optional<Duration> ask(int (*call)(clockid_t, timespec*), clockid_t clock) {
  timespec time{};
  if (call(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

ThreadUsage thread_usage() {
  static const std::optional<Duration> tick = ask(clock_getres, kSampledClock);
  // The sleeps come first, so that a stop during the rest of this reading counts as after it.
  rusage usage{};
  if (getrusage(RUSAGE_THREAD, &usage) != 0) return {};
  const std::optional<Duration> running = ask(clock_gettime, CLOCK_THREAD_CPUTIME_ID);
  const std::optional<Duration> sampled = ask(clock_gettime, kSampledClock);
  if (!tick || !running || !sampled) return {};
  return {.running = *running, .sampled = *sampled, .tick = *tick, .sleeps = usage.ru_nvcsw};
}

Duration thread_cpu_time() {
  return ask(clock_gettime, CLOCK_THREAD_CPUTIME_ID).value_or(Duration());
}

std::optional<Duration> own_time_between(const ThreadUsage& before, const ThreadUsage& after) {
  if (before.sleeps == 0 || after.sleeps != before.sleeps) return std::nullopt;
  // Running without a break, it meets every tick but for a part of one.
  return std::min(after.running - before.running, after.sampled - before.sampled + after.tick);
}

}  // namespace layercast::inline os
