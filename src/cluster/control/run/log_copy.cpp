#include "cluster/control/run/log_copy.h"

#include <utility>

#include "results/export/json.h"

namespace layercast::inline control {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(1);

}  // namespace

LogCopier::LogCopier(Loop& loop, const ClusterDirectory& cluster, RunId run,
                     std::function<RunLog()> log)
    : loop_(loop),
      run_(run),
      log_(std::move(log)),
      store_(cluster.layout(), cluster.keys_of(kOperator)),
      beat_(loop.every(kPeriod, [this] { copy(); })) {
  copy();
}

void LogCopier::copy() {
  if (std::exchange(copying_, true)) return;
  const auto put = [this, log = log_()] {
    try {
      if (copied_ != log) store_.put_log(run_, json_text(log), kPeriod);
      copied_ = log;
    } catch (const StoreUnreachable&) {  // The next beat tries again.
    }
  };
  worker_.submit(put, [this] { copying_ = false; });
}

void LogCopier::finish() {
  const auto settle = [this] {
    while (copying_) loop_.run_until([this] { return !copying_; }, kPeriod);
  };
  beat_.reset();
  settle();
  copy();
  settle();
}

void fetch_log(RunDirectory& run, StoreClient& store, Duration limit) {
  try {
    const std::optional<std::string> text = store.log(run.settings().id, limit);
    if (!text) return;
    const RunLog stored = nlohmann::ordered_json::parse(*text);
    const RunLog own = run.log();
    if (own.kernel.empty() || stored.events.size() > own.events.size()) run.write_log(stored);
  } catch (const BadInput&) {  // A damaged log is left alone, and the verdict has a note on it.
  }
}

}  // namespace layercast::inline control
