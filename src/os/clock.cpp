#include "os/clock.h"

#include <ctime>

namespace layercast::inline os {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Instant BootClock::now() { return Instant(read_clock(CLOCK_BOOTTIME)); }

Duration process_cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace layercast::inline os
