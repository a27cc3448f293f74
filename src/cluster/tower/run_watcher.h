#pragma once

#include <optional>

#include "cluster/feed/protocol/known_run.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/store/store_client.h"

namespace layercast::inline tower {

// Asks the store whether a newer run has begun: often between runs, and seldom during one.
class RunWatcher {
 public:
  RunWatcher(const NodeContext& context, KnownRun& run);

 private:
  void ask();
  void take_answer();

  Loop& loop_;
  KnownRun& run_;
  Counter& failures_;
  // These two are the worker's while it runs.
  StoreClient store_;
  std::optional<RunSettings> answer_;
  Subscription timer_;
  Worker worker_;
};

}  // namespace layercast::inline tower
