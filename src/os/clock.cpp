#include "os/clock.h"

#include <atomic>
#include <ctime>

#include "os/clock_source.h"

namespace layercast::inline os {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::atomic<Instant (*)()> clock_source = nullptr;

}  // namespace

Instant BootClock::now() {
  const auto source = clock_source.load(std::memory_order_acquire);
  return source != nullptr ? source() : Instant(read_clock(CLOCK_BOOTTIME));
}

void set_clock_source(Instant (*source)()) { clock_source = source; }

Duration wall_clock_lead() {
  while (true) {
    const Duration before = read_clock(CLOCK_BOOTTIME);
    const Duration wall = read_clock(CLOCK_REALTIME);
    if (read_clock(CLOCK_BOOTTIME) - before < std::chrono::milliseconds(1)) return wall - before;
  }
}

Duration process_cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace layercast::inline os
