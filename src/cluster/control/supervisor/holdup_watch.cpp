#include "cluster/control/supervisor/holdup_watch.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <system_error>
#include <utility>

#include "cluster/control/supervisor/lone_network.h"
#include "cluster/evidence/gap_watch.h"
#include "cluster/evidence/holdup_witness.h"
#include "cluster/feed/timing.h"

namespace layercast::inline control {
namespace {

struct Pace {
  Duration nap;
  // A host that is merely slow is spared the handshakes.
  Duration long_hold;
};
constexpr Pace kStarting{kBriefestPause, kSilence};
constexpr Pace kRunning{2 * kBeat, kShortestCut};

struct WayToTowers : LoneNetwork {
  using LoneNetwork::LoneNetwork;

  WitnessLinks towers{network, cluster.layout()};
};

void sleep(const std::stop_token& stop, Duration time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
}

}  // namespace

HoldupWatch::HoldupWatch(const NodeRequest& request) {
  if (!is_host(request)) return;
  try {
    thread_ = std::jthread([this, request](const std::stop_token& stop) { watch(stop, request); });
  } catch (const std::system_error&) {
    return;  // A host then fails its start, and says why.
  }
}

void HoldupWatch::watch(const std::stop_token& stop, const NodeRequest& request) try {
  GapWatch gaps;
  std::optional<WayToTowers> way;
  Duration held_for{};
  for (Instant looked_at = BootClock::now(); !stop.stop_requested();) {
    const bool has_started = has_started_;
    const Pace pace = has_started ? kRunning : kStarting;
    if (held_for < pace.long_hold) {
      way.reset();
      sleep(stop, pace.nap);
    } else {
      if (!way) way.emplace(request);
      way->towers.tell(held_for, /*has_failed=*/false, has_started);
      way->loop.run_until([] { return false; }, pace.nap);
    }
    const Instant now = BootClock::now();
    const Duration passed = now - std::exchange(looked_at, now);
    gaps.excuse(std::min(passed, pace.nap));
    if (!gaps.find_gap()) held_for += passed;
    if (has_progressed_.exchange(false)) held_for = -kBeat;
  }
} catch (const std::exception&) {
  return;  // The start needs the same files and keys, and says what is wrong with them.
}

void tell_towers_of_failed_start(const NodeRequest& request) try {
  const Instant limit = BootClock::now() + kSilence;
  WayToTowers way(request);
  while (!way.towers.was_heard() && BootClock::now() < limit) {
    way.towers.tell({}, /*has_failed=*/true, /*has_started=*/false);
    way.loop.run_until([&] { return way.towers.was_heard(); }, kStarting.nap);
  }
} catch (const std::exception&) {
  return;
}

}  // namespace layercast::inline control
