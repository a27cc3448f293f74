#include "results/replay/on_air.h"

#include <sched.h>

#include <algorithm>
#include <condition_variable>
#include <future>
#include <mutex>

#include "core/base/error.h"
#include "os/machine.h"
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

// A thread cannot get its priority back, and could then be slow to end on a busy machine.
void in_spare_time(const std::function<void()>& work) {
  std::async(std::launch::async, [&] {
    if (const sched_param none{}; sched_setscheduler(0, SCHED_IDLE, &none) == 0) work();
  }).get();
}

void follow(const std::stop_token& stop, const Path& run_directory) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  std::optional<ReplayRounds> rounds;
  while (!never.wait_for(lock, stop, kBetweenRounds, [&] { return stop.stop_requested(); })) {
    try {
      if (!rounds) rounds.emplace(run_directory);
      if (!rounds->has_met_trouble()) continue;
      const auto threads =
          static_cast<std::uint32_t>(std::max(this_machine().cores * kShareOfCores, 1.0));
      in_spare_time([&] { rounds->next({threads, threads * kOutcomesBetweenSaves, stop}); });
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
  while (next_segment_ < end && !effort.stop.stop_requested()) {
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

OnAirReplays::OnAirReplays(const Path& run_directory) : thread_(follow, run_directory) {}

}  // namespace layercast::inline results
