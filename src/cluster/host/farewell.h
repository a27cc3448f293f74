// A host that is asked to end on air may never come back with its disk. So it picks the moment for
// its goodbye:
//
// 1. It plays on until the collectors answer and have all that was due. A goodbye that had to wait
//    for a link would leave the host seen after its end, which puts that time in doubt.
// 2. It seals the segments whose turn is over, and gets their readings of the clock.
//
// Each step has a limit, so that kTimeToLeave also has room for the goodbye's receipts.
#pragma once

#include <functional>

#include "cluster/collector/reporter.h"
#include "cluster/host/host_run.h"

namespace layercast::inline host {

class Farewell {
 public:
  // Keeps the references until it calls `is_time`, from the loop.
  Farewell(Loop& loop, HostRun& run, Reporter& reporter, std::function<void()> is_time);

 private:
  void look();

  HostRun& run_;
  Reporter& reporter_;
  const std::function<void()> is_time_;
  Instant step_began_;
  bool is_playing_on_ = true;
  Subscription looks_;
};

}  // namespace layercast::inline host
