#pragma once

#include <optional>

#include "cluster/feed/protocol/known_run.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/store/store_client.h"

namespace layercast::inline tower {

// Asks the store whether a newer run has begun: often between runs, and during one often enough to
// show that the store is within reach.
class RunWatcher {
 public:
  RunWatcher(const NodeContext& context, KnownRun& run);

  // When a member last answered.
  Instant heard_at() const { return heard_at_; }

 private:
  void ask();
  void take_answer();

  Loop& loop_;
  KnownRun& run_;
  Counter& failures_;
  Instant heard_at_;
  // These three are the worker's while it runs.
  StoreClient store_;
  std::optional<RunSettings> answer_;
  bool answered_ = false;
  Subscription timer_;
  Worker worker_;
};

}  // namespace layercast::inline tower
