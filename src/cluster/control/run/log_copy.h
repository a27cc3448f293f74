// The store's copy of a run's log, for whoever fetches the run once its operator is gone.
#pragma once

#include <functional>
#include <optional>

#include "cluster/net/worker.h"
#include "cluster/store/store_client.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

// Copies the log to the store every second, if it has changed. It never holds up the loop.
class LogCopier {
 public:
  LogCopier(Loop& loop, const ClusterDirectory& cluster, RunId run, std::function<RunLog()> log);

  // Runs the loop until one more attempt is over.
  void finish();

 private:
  void copy();

  Loop& loop_;
  const RunId run_;
  std::function<RunLog()> log_;
  bool copying_ = false;
  // These two are the worker's alone.
  StoreClient store_;
  std::optional<RunLog> copied_;
  Worker worker_{loop_};
  Subscription beat_;
};

// Takes the store's copy, if that says more than the directory's own. Throws StoreUnreachable.
void fetch_log(RunDirectory& run, StoreClient& store, Duration limit);

}  // namespace layercast::inline control
