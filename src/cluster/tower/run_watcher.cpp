#include "cluster/tower/run_watcher.h"

namespace layercast::inline tower {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGapBetweenRuns = 100ms;
constexpr Duration kGapDuringRun = 2s;
constexpr Duration kLimit = 1s;

}  // namespace

RunWatcher::RunWatcher(const NodeContext& context, KnownRun& run)
    : loop_(context.loop),
      run_(run),
      failures_(context.metrics.counter("tower_run_queries_failed_total",
                                        "Times that the store did not say what the run is")),
      store_(context.layout, context.keys),
      timer_(loop_.after(0s, [this] { ask(); })),
      worker_(loop_) {}

void RunWatcher::ask() {
  const auto query = [this, known = run_.serial()] {
    try {
      answer_ = store_.newer_run(known, kLimit);
    } catch (const MachineFailure&) {
      failures_.Increment();
    }
  };
  worker_.submit(query, [this] { take_answer(); });
}

void RunWatcher::take_answer() {
  if (auto settings = std::exchange(answer_, std::nullopt)) run_.offer(std::move(*settings));
  const Duration gap = run_.under_way(BootClock::now()) ? kGapDuringRun : kGapBetweenRuns;
  timer_ = loop_.after(gap, [this] { ask(); });
}

}  // namespace layercast::inline tower
