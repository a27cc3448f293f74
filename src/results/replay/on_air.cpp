#include "results/replay/on_air.h"

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "core/base/error.h"
#include "os/machine.h"
#include "os/process.h"
#include "os/programs.h"
#include "results/outcomes/outcome_reader.h"
#include "results/replay/replays.h"

namespace layercast::inline results {
namespace {

// The verdict is left with the last two of these.
constexpr Duration kBetweenRounds = std::chrono::seconds(10);
// Even an idle thread slows the other one of its core, and takes room in the caches.
constexpr double kShareOfCores = 0.25;
// A few seconds of one thread's work.
constexpr std::size_t kOutcomesBetweenSaves = 100'000;

// With a core to spare, a killed process needs far less. Without, it may need many seconds.
constexpr Duration kTimeToEnd = std::chrono::seconds(1);

// The process ends with this thread.
void start_at_first_trouble(const std::stop_token& stop, const Path& run_directory,
                            pid_t& process) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  std::optional<ReplayRounds> rounds;
  while (!never.wait_for(lock, stop, kBetweenRounds, [&] { return stop.stop_requested(); })) {
    if (process != 0) continue;
    try {
      if (!rounds) rounds.emplace(run_directory);
      if (!rounds->has_met_trouble()) continue;
      Child child({.program = kReplayerName,
                   .image = kThisImage,
                   .arguments = {run_directory},
                   .log = "/dev/null",
                   .own_group = true});
      process = child.pid();
      child.let_go();
    } catch (const std::exception&) {
      continue;  // If the cause lasts, the verdict meets it too, and says so.
    }
  }
}

}  // namespace

ReplayRounds::ReplayRounds(const Path& run_directory) : run_(RunDirectory::open(run_directory)) {}

bool ReplayRounds::has_met_trouble() const { return !run_.log().events.empty(); }

void ReplayRounds::next(const ReplayEffort& effort) {
  if (!bands_) bands_.emplace(run_.settings());
  OutcomeReader reader(run_);
  Replays replays(run_, *bands_, effort);
  const std::uint32_t end = std::exchange(arrived_, reader.segments_reported());
  while (next_segment_ < end) {
    const std::uint32_t segment = next_segment_++;
    bands_->turn_to(segment);
    SegmentOutcomes outcomes = reader.read(segment);
    for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
      outcomes.hosts[host].seats.resize(bands_->assignment().seats(host), kWhileDown);
      outcomes.hosts[host].unreported.clear();
    }
    replays.add(outcomes, run_.plan(segment));
  }
  replays.settle();
}

void replay_in_idle_time(const Path& run_directory) {
  keep_to_idle_time();
  if (!keeps_to_idle_time()) return;
  const auto threads =
      static_cast<std::uint32_t>(std::max(this_machine().cores * kShareOfCores, 1.0));
  for (ReplayRounds rounds(run_directory);; std::this_thread::sleep_for(kBetweenRounds)) {
    try {
      rounds.next({threads, threads * kOutcomesBetweenSaves});
    } catch (const std::exception&) {
      continue;  // As above.
    }
  }
}

OnAirReplays::OnAirReplays(const Path& run_directory)
    : thread_(start_at_first_trouble, run_directory, std::ref(process_)) {}

OnAirReplays::~OnAirReplays() {
  thread_.request_stop();
  thread_.join();
  if (process_ != 0) await_end_of(process_, kTimeToEnd);
}

}  // namespace layercast::inline results
