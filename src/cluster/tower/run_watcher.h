#pragma once

#include <optional>

#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/time_links.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/store/store_client.h"

namespace layercast::inline tower {

// Asks the store whether a newer run has begun: often between runs, and during one often enough to
// show that the store is within reach.
//
// A store that was restored or wiped may lack this tower's run, and give a later one a lower
// serial. So a run that only this tower knows is in doubt, and yields to one that was begun without
// it.
class RunWatcher {
 public:
  RunWatcher(const NodeContext& context, KnownRun& run, const TimeLinks& peers);

  // Tells the run whether it is in doubt. Call it at every beat.
  void review(Instant now);

  // As in StoreClient.
  void set_round_trip(Duration round_trip) { store_.set_round_trip(round_trip); }

  // When a member last answered.
  Instant heard_at() const { return heard_at_; }

 private:
  struct Query;

  void ask();
  void take(Query& query);

  Loop& loop_;
  KnownRun& run_;
  const TimeLinks& peers_;
  Counter& failures_;
  Instant heard_at_;
  // The run that the store last called its latest, and when it was asked.
  std::optional<RunId> named_;
  Instant named_at_;
  Instant reviewed_at_;
  // From a pause so long that the peers dropped their links. What those still say is stale.
  Instant woke_at_;
  StoreClient store_;  // The worker's alone.
  Subscription timer_;
  Worker worker_;
};

}  // namespace layercast::inline tower
