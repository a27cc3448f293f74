#include "study/simulation/simulate.h"

#include <chrono>
#include <future>
#include <utility>

#include "core/field/kernel.h"
#include "core/phone/phone.h"
#include "core/scenario/source.h"
#include "os/clock.h"
#include "study/simulation/segment_pool.h"

namespace layercast::inline simulation {
namespace {

using namespace std::chrono_literals;

// Played segments wait this long to share a sync, and no more than this many of them.
constexpr Duration kSaveEvery = 200ms;
constexpr std::size_t kMaxUnsaved = 4096;

// A simulation is stored as the one incarnation of one host.
constexpr IncarnationId kIncarnation = 1;

class Simulation {
 public:
  Simulation(RunDirectory& run, const Planner& planner, Range segments)
      : run_(run),
        scenario_(run.settings().scenario),
        planner_(planner),
        store_(run.outcomes_file(), ReportStore::Access::kReadWrite),
        pool_(segments.size(),
              [this, segments](std::uint32_t nth) { return open(segments.begin + nth); }) {}

  // One thread's share of the work.
  void play() {
    try {
      Phones phones(scenario_);
      while (const std::shared_ptr<OpenSegment> segment = pool_.next()) play(*segment, phones);
    } catch (...) {
      stop();
      throw;
    }
  }

  void stop() {
    stopped_ = true;
    pool_.close();
  }

  void save() {
    const std::lock_guard saving(store_mutex_);
    std::unique_lock lock(unsaved_mutex_);
    const std::vector<Plan> plans = std::exchange(unsaved_plans_, {});
    const std::vector<Report> reports = std::exchange(unsaved_reports_, {});
    lock.unlock();
    run_.add_plans(plans);
    store_.add(reports);
  }

  std::uint64_t outcomes_played() const { return outcomes_played_; }

 private:
  std::shared_ptr<OpenSegment> open(std::uint32_t segment) const {
    const std::vector<Bytes> layers = read_layers(scenario_, segment);
    return std::make_shared<OpenSegment>(planner_.plan(run_.settings().id, segment, layers), layers,
                                         scenario_.phones());
  }

  void play(OpenSegment& segment, Phones& phones) {
    phones.tune(segment.air());
    for (Range taken = segment.take(); !taken.empty() && !stopped_; taken = segment.take()) {
      phones.play_all(taken, segment.outcomes());
      outcomes_played_ += taken.size();
      if (segment.finish(taken)) keep(segment.plan(), segment.outcomes());
    }
  }

  void keep(const Plan& plan, const std::vector<Outcome>& outcomes) {
    Report report = seal(Batch{.run = plan.run,
                               .incarnation = kIncarnation,
                               .segment = plan.segment,
                               .outcomes = outcomes,
                               .plans_heard = {digest(plan)}});
    std::unique_lock lock(unsaved_mutex_);
    unsaved_plans_.push_back(plan);
    unsaved_reports_.push_back(std::move(report));
    if (unsaved_reports_.size() < kMaxUnsaved) return;
    lock.unlock();
    save();  // The disk is the slower, so this thread waits for it.
  }

  RunDirectory& run_;
  const Scenario& scenario_;
  const Planner& planner_;

  std::mutex store_mutex_;
  ReportStore store_;

  SegmentPool pool_;
  std::atomic<bool> stopped_ = false;
  std::atomic<std::uint64_t> outcomes_played_ = 0;

  std::mutex unsaved_mutex_;
  std::vector<Plan> unsaved_plans_;
  std::vector<Report> unsaved_reports_;
};

}  // namespace

void simulate(RunDirectory& run, const Planner& planner, std::uint32_t threads,
              const Progress& progress) {
  simulate(run, planner, {0, run.settings().scenario.segments}, threads, progress);
}

void simulate(RunDirectory& run, const Planner& planner, Range segments, std::uint32_t threads,
              const Progress& progress) {
  const std::uint64_t outcomes = run.settings().scenario.phones() * segments.size();
  RunLog log{.kernel = std::string(kernel_name())};
  Simulation simulation(run, planner, segments);

  std::vector<std::future<void>> players;
  try {
    while (players.size() < threads) {
      players.push_back(std::async(std::launch::async, [&] { simulation.play(); }));
    }
    for (std::future<void>& player : players) {
      while (player.wait_for(kSaveEvery) == std::future_status::timeout) {
        simulation.save();
        progress("Simulating outcomes", simulation.outcomes_played(), outcomes);
      }
      player.get();
    }
  } catch (...) {
    simulation.stop();
    throw;
  }
  simulation.save();
  progress("Simulating outcomes", outcomes, outcomes);

  log.cpu_seconds = to_seconds(process_cpu_time());
  run.write_log(log);
}

}  // namespace layercast::inline simulation
