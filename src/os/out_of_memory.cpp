#include "os/out_of_memory.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "os/machine.h"

namespace layercast::inline os {
namespace {

// The count grows before the victim dies, which takes a while on a machine in that state.
constexpr Duration kTimeToDie = std::chrono::seconds(3);

}  // namespace

OutOfMemoryWatch::OutOfMemoryWatch(Path counts) : counts_(std::move(counts)) { struck_lately(); }

bool OutOfMemoryWatch::struck_lately() {
  const Instant now = BootClock::now();
  if (const std::optional<std::uint64_t> kills = number_after("oom_kill", counts_)) {
    if (kills_ && *kills > *kills_) last_growth_ = now;
    kills_ = kills;
  }
  return last_growth_ && now - *last_growth_ < kTimeToDie;
}

bool is_own_fault(const Ending& ending, OutOfMemoryWatch& memory) {
  constexpr std::array kOwnSignals{SIGABRT, SIGBUS,  SIGFPE,  SIGILL, SIGSEGV,
                                   SIGSYS,  SIGTRAP, SIGXCPU, SIGXFSZ};
  if (ending.signal == SIGKILL) return memory.struck_lately();
  if (ending.signal == 0) return ending.exit_status != 0;
  return std::ranges::count(kOwnSignals, ending.signal) > 0;
}

}  // namespace layercast::inline os
