#include "cluster/evidence/pause_watch.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "cluster/evidence/gap_watch.h"
#include "core/base/error.h"

namespace layercast::inline evidence {

PauseWatch::PauseWatch(const Scenario& scenario) {
  try {
    thread_ = std::thread([this, &scenario] { watch(scenario); });
  } catch (const std::system_error& error) {
    throw MachineFailure("cannot start a thread: " + error.code().message());
  }
  take_pause();
}

PauseWatch::~PauseWatch() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

std::optional<PauseWatch::Pause> PauseWatch::take_pause() {
  std::unique_lock lock(mutex_);
  asked_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return !asked_; });
  return std::exchange(pause_, std::nullopt);
}

void PauseWatch::watch(const Scenario& scenario) {
  std::unique_lock lock(mutex_);
  GapWatch gaps(scenario);
  // A pause may hide in a nap for as long as the nap lasts.
  const Duration nap = gaps.shortest_gap() / 2;
  while (!stopping_) {
    const Instant asleep = BootClock::now();
    changed_.wait_for(lock, nap, [this] { return asked_ || stopping_; });
    gaps.excuse(std::min(BootClock::now() - asleep, nap));
    if (gaps.find_gap()) pause_ = {pause_ ? pause_->from : asleep, BootClock::now()};
    if (std::exchange(asked_, false)) changed_.notify_all();
  }
}

}  // namespace layercast::inline evidence
