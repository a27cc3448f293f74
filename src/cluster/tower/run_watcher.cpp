#include "cluster/tower/run_watcher.h"

#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLimit = 1s;

}  // namespace

RunWatcher::RunWatcher(const NodeContext& context, KnownRun& run)
    : loop_(context.loop),
      run_(run),
      failures_(context.metrics.counter("tower_run_queries_failed_total",
                                        "Times that the store did not say what the run is")),
      store_(context.layout, context.keys, &context.network),
      timer_(loop_.after(0s, [this] { ask(); })),
      worker_(loop_) {}

void RunWatcher::ask() {
  const auto query = [this, known = run_.serial()] {
    try {
      answer_ = store_.newer_run(known, kLimit);
      answered_ = true;
    } catch (const MachineFailure&) {
      failures_.Increment();
    }
  };
  worker_.submit(query, [this] { take_answer(); });
}

void RunWatcher::take_answer() {
  if (std::exchange(answered_, false)) heard_at_ = BootClock::now();
  if (auto settings = std::exchange(answer_, std::nullopt)) run_.offer(std::move(*settings));
  const Duration gap = run_.under_way(BootClock::now()) ? kSilence : kBeat;
  timer_ = loop_.after(gap, [this] { ask(); });
}

}  // namespace layercast::inline tower
