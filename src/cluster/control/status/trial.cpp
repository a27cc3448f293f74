#include "cluster/control/status/trial.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "cluster/control/sizing/resources.h"
#include "cluster/feed/timing.h"
#include "cluster/host/receivers/receiver_pool.h"
#include "cluster/tower/plans/proposer.h"
#include "core/scenario/source.h"
#include "os/machine.h"
#include "os/process.h"
#include "results/format/compression.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMostSegmentsPlanned = 100;
constexpr std::uint32_t kMostReceiversTimed = 16;
constexpr Duration kTimeToStartReceivers = 30s;
constexpr Duration kPollPeriod = 5ms;

// Those that are due before air time. Of the later ones among them, it only reads the video.
void try_plans(const RunSettings& settings) {
  const Scenario& scenario = settings.scenario;
  const std::uint64_t ahead = std::max<std::uint64_t>(
      scenario.plan_ahead, (kLead + kSilence) / scenario.times().frame_length());
  const auto due = std::min<std::uint64_t>(ahead + 1, scenario.segments);
  Proposer proposer{TowerOptions()};
  for (std::uint32_t segment = 0; segment < due; ++segment) {
    if (segment < kMostSegmentsPlanned) {
      proposer.propose(settings, segment);
    } else if (scenario.video.has_files() && segment < scenario.video.sizes.size()) {
      read_layers(scenario, segment);
    }
  }
}

// Starts `count` of a host's `wanted` receivers, each with its true number of phones. Returns as
// ReceiverPool::most_to_restart.
std::uint32_t start_receivers(RunSettings settings, std::uint32_t seats, std::uint32_t wanted,
                              std::uint32_t count) {
  settings.hosts = std::uint64_t{settings.scenario.phones()} * wanted / seats / count;
  settings.deal.reset();
  settings.left_out.clear();
  settings.sharing.clear();
  settings.stand_ins = false;
  settings.machines.clear();
  settings.rooms.clear();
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
  const std::uint32_t seats = settings.assignment().seats(host);
  const std::uint32_t wanted = std::min(settings.receivers_per_host, seats);
  if (wanted == 0) return 0;
  const std::uint32_t timed = std::min(wanted, kMostReceiversTimed);
  const std::uint32_t most = start_receivers(settings, seats, wanted, timed);
  const std::uint32_t more = wanted - std::min(wanted, running_receivers());
  if (more > timed && (force || most == 0 || wanted <= most)) {
    start_receivers(settings, seats, wanted, more);
  }
  return most;
}

MachineSpeed time_machine(const Scenario& scenario, const TimingOrder& order,
                          std::optional<double> last_cores) {
  std::optional<double> known_cores;
  if (order.beside_a_run) known_cores = last_cores.value_or(this_machine().cores);
  MachineSpeed speed =
      measure_speed(scenario, {parse_plan(order.plan), parse_plan(order.plan_for_a_phone)},
                    order.share, known_cores);
  spdlog::info("this machine gives {:.2f} cores, and a phone needs {:.1f} millionths of one",
               speed.cores, speed.costs.phone.cores * 1e6);
  return speed;
}

MachineSpeed time_tower(const RunSettings& settings) {
  const Costs costs = measure_tower(Planner(settings.scenario, settings.planner_hint));
  spdlog::info("a segment takes {:.1f} ms to plan on air here, and {:.1f} ms to encode",
               to_seconds(costs.planning) * 1000, to_seconds(costs.encoding) * 1000);
  return {.costs = costs};
}

// Runs the work on a thread that gets only the CPU time that nobody else wants, as do the processes
// that it starts. A thread cannot take its priority back, so each job has its own.
template <typename Work>
auto in_idle_time(Work work) {
  const auto job = [&] {
    keep_to_idle_time();
    return work();
  };
  return std::async(std::launch::async, job).get();
}

}  // namespace

TrialResult try_run(const TrialOrder& order, const Node& self, const Path& data_directory,
                    std::optional<double> last_cores) {
  TrialResult result{.run = order.run};
  try {
    if (order.settings.empty()) {
      try_disk(data_directory, self.name());
      return result;
    }
    const auto work = [&] {
      const std::string text = decompress(order.settings, "the run's settings");
      const RunSettings settings = parse_run_settings(text);
      if (order.timing) {
        result.speed = self.role == RoleKind::kTower
                           ? time_tower(settings)
                           : time_machine(settings.scenario, *order.timing, last_cores);
        return;
      }
      try_disk(data_directory, text);
      if (self.role == RoleKind::kTower) try_plans(settings);
      if (self.role == RoleKind::kHost) {
        result.most_receivers = try_receivers(settings, self.index, order.force);
      }
    };
    // Settings are tried only beside a run.
    !order.timing || order.timing->beside_a_run ? in_idle_time(work) : work();
  } catch (const std::exception& failure) {
    result.obstacle = failure.what();
  }
  return result;
}

}  // namespace layercast::inline control
