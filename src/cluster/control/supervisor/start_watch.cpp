#include "cluster/control/supervisor/start_watch.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <system_error>
#include <utility>

#include "cluster/control/supervisor/lone_network.h"
#include "cluster/evidence/gap_watch.h"
#include "cluster/evidence/start_witness.h"
#include "cluster/feed/timing.h"

namespace layercast::inline control {
namespace {

constexpr Duration kNap = kBriefestPause;
// A start that is merely slow is spared the handshakes.
constexpr Duration kLongHold = kSilence;

struct WayToTowers : LoneNetwork {
  using LoneNetwork::LoneNetwork;

  void tell_for_a_nap(Duration held_for, bool has_failed) {
    towers.tell(held_for, has_failed);
    loop.run_until([&] { return has_failed && towers.was_heard(); }, kNap);
  }

  WitnessLinks towers{network, cluster.layout()};
};

void nap(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, kNap, [] { return false; });
}

}  // namespace

StartWatch::StartWatch(const NodeRequest& request) {
  if (!is_host(request)) return;
  try {
    thread_ = std::jthread([this, request](const std::stop_token& stop) { watch(stop, request); });
  } catch (const std::system_error&) {
    return;  // A host then fails its start, and says why.
  }
}

void StartWatch::watch(const std::stop_token& stop, const NodeRequest& request) try {
  GapWatch gaps;
  std::optional<WayToTowers> way;
  Duration held_for{};
  for (Instant looked_at = BootClock::now(); !stop.stop_requested();) {
    if (held_for < kLongHold) {
      nap(stop);
    } else {
      (way ? *way : way.emplace(request)).tell_for_a_nap(held_for, /*has_failed=*/false);
    }
    const Instant now = BootClock::now();
    const Duration passed = now - std::exchange(looked_at, now);
    gaps.excuse(std::min(passed, kNap));
    if (!gaps.find_gap()) held_for += passed;
    if (has_progressed_.exchange(false)) held_for = {};
  }
} catch (const std::exception&) {
  return;  // The start needs the same files and keys, and says what is wrong with them.
}

void tell_towers_of_failed_start(const NodeRequest& request) try {
  const Instant limit = BootClock::now() + kSilence;
  WayToTowers way(request);
  while (!way.towers.was_heard() && BootClock::now() < limit) {
    way.tell_for_a_nap({}, /*has_failed=*/true);
  }
} catch (const std::exception&) {
  return;
}

}  // namespace layercast::inline control
