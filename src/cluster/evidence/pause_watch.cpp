#include "cluster/evidence/pause_watch.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline evidence {

PauseWatch::PauseWatch(Duration shortest) {
  try {
    thread_ = std::thread([this, shortest] { watch(shortest); });
  } catch (const std::system_error& error) {
    throw MachineFailure("cannot start a thread: " + error.code().message());
  }
  take_pauses();
}

PauseWatch::~PauseWatch() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

std::vector<PauseWatch::Pause> PauseWatch::take_pauses() {
  std::unique_lock lock(mutex_);
  asked_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return !asked_; });
  return std::exchange(pauses_, {});
}

void PauseWatch::watch(Duration shortest) {
  std::unique_lock lock(mutex_);
  GapWatch gaps(shortest);
  // A pause may hide in a nap for as long as the nap lasts.
  const Duration nap = shortest / 2;
  while (!stopping_) {
    const Instant asleep = BootClock::now();
    changed_.wait_for(lock, nap, [this] { return asked_ || stopping_; });
    gaps.excuse(std::min(BootClock::now() - asleep, nap));
    if (gaps.find_gap()) {
      if (pauses_.empty() || asleep - pauses_.back().to >= shortest) pauses_.push_back({asleep});
      pauses_.back().to = BootClock::now();
    }
    if (std::exchange(asked_, false)) changed_.notify_all();
  }
}

}  // namespace layercast::inline evidence
