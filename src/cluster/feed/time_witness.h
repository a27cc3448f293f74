#pragma once

#include "cluster/feed/time_links.h"
#include "cluster/feed/timing.h"

namespace layercast::inline feed {

// Keeps the run time on a node that has no use for it. It learns it from the towers, and gives it
// back to them when every tower and host has lost it and the operator is gone.
class TimeWitness {
 public:
  explicit TimeWitness(const NodeContext& context)
      : run_(context, {.run_began = [] {}, .time_learnt = [] {}}),
        links_(context, run_),
        beats_(context.loop.every(kBeat, [this] { links_.tend(BootClock::now()); })) {}

  const KnownRun& run() const { return run_; }

 private:
  KnownRun run_;
  TimeLinks links_;
  Subscription beats_;
};

}  // namespace layercast::inline feed
