#include "cluster/control/status/trial.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <thread>

#include "cluster/feed/timing.h"
#include "cluster/host/receivers/receiver_pool.h"
#include "cluster/tower/plans/proposer.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMostSegmentsPlanned = 100;
constexpr std::uint32_t kMostReceiversTimed = 16;
constexpr Duration kTimeToStartReceivers = 30s;
constexpr Duration kPollPeriod = 5ms;

void try_disk(const Path& directory, std::string_view content) {
  const Path file = directory / "trial-run.tmp";
  write_file(file, content);
  remove(file);
}

// Those that are due before air time.
void try_plans(const RunSettings& settings) {
  const Scenario& scenario = settings.scenario;
  const std::uint64_t ahead = std::max<std::uint64_t>(
      scenario.plan_ahead, (kLead + kSilence) / scenario.times().frame_length());
  const auto due = std::min<std::uint64_t>({ahead + 1, scenario.segments, kMostSegmentsPlanned});
  Proposer proposer{TowerOptions()};
  for (std::uint32_t segment = 0; segment < due; ++segment) proposer.propose(settings, segment);
}

// They are the children of the host's main thread.
std::uint32_t running_receivers() {
  std::ifstream children(fmt::format("/proc/self/task/{}/children", getpid()));
  return std::distance(std::istream_iterator<pid_t>(children), std::istream_iterator<pid_t>());
}

// Starts `count` of a host's `wanted` receivers, each with its true number of phones. Returns as
// ReceiverPool::most_to_restart.
std::uint32_t start_receivers(RunSettings settings, std::uint32_t wanted, std::uint32_t count) {
  settings.hosts = std::uint64_t{settings.hosts} * wanted / count;
  settings.receivers_per_host = count;
  ReceiverPool pool(settings, 0);
  const Instant limit = BootClock::now() + kTimeToStartReceivers;
  for (; BootClock::now() < limit; std::this_thread::sleep_for(kPollPeriod)) {
    pool.start_some();
    pool.check_signals(BootClock::now());
    pool.check_ready(BootClock::now());
    if (const std::string why = pool.obstacle(); !why.empty()) throw MachineFailure(why);
    if (pool.is_ready()) return pool.most_to_restart();
  }
  throw MachineFailure("its receivers take too long to start");
}

// A few come first, so that a crowd which will be refused never burdens the run on air.
std::uint32_t try_receivers(const RunSettings& settings, std::uint32_t host, bool force) {
  if (host >= settings.hosts) return 0;
  const std::uint32_t wanted =
      std::min(settings.receivers_per_host, settings.assignment().seats(host));
  if (wanted == 0) return 0;
  const std::uint32_t timed = std::min(wanted, kMostReceiversTimed);
  const std::uint32_t most = start_receivers(settings, wanted, timed);
  const std::uint32_t more = wanted - std::min(wanted, running_receivers());
  if (more > timed && (force || most == 0 || wanted <= most)) {
    start_receivers(settings, wanted, more);
  }
  return most;
}

}  // namespace

TrialResult try_run(const TrialOrder& order, const Node& self, const Path& data_directory) {
  TrialResult result{.run = order.run};
  try {
    const RunSettings settings = parse_run_settings(order.settings);
    try_disk(data_directory, order.settings);
    if (self.role == RoleKind::kTower) try_plans(settings);
    if (self.role == RoleKind::kHost) {
      result.most_receivers = try_receivers(settings, self.index, order.force);
    }
  } catch (const std::exception& failure) {
    result.obstacle = failure.what();
  }
  return result;
}

}  // namespace layercast::inline control
