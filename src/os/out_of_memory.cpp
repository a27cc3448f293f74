#include "os/out_of_memory.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "os/machine.h"

namespace layercast::inline os {
namespace {

// The count grows before the victim dies, which takes a while on a machine in that state.
constexpr Duration kTimeToDie = std::chrono::seconds(3);

}  // namespace

std::optional<std::uint64_t> out_of_memory_kills(const Path& counts) {
  return number_after("oom_kill", counts);
}

OutOfMemoryWatch::OutOfMemoryWatch(Path counts) : counts_(std::move(counts)) { struck_lately(); }

bool OutOfMemoryWatch::struck_lately() {
  const Instant now = BootClock::now();
  if (const std::optional<std::uint64_t> kills = out_of_memory_kills(counts_)) {
    if (kills_ && *kills > *kills_) last_growth_ = now;
    kills_ = kills;
  }
  return last_growth_ && now - *last_growth_ < kTimeToDie;
}

Blame blame_for(const Ending& ending, OutOfMemoryWatch& memory) {
  if (ending.signal == SIGKILL && memory.struck_lately()) return Blame::kInDoubt;
  return ending.is_own_fault() ? Blame::kOwn : Blame::kOutside;
}

}  // namespace layercast::inline os
