// A host relays the feed, runs receivers on it, and reports their phones' outcomes. It must be
// started on a thread that lives as long as it does, since its receivers die with that thread.
#pragma once

#include <memory>
#include <vector>

#include "cluster/evidence/pause_watch.h"
#include "cluster/node/role.h"

namespace layercast::inline host {

// When the process began, and how it stood still before it became a host.
struct ProcessStart {
  Instant at = BootClock::now();
  std::vector<PauseWatch::Pause> pauses;
  // The starts before it that failed.
  Instant failed_from;
  Duration failed_for{};
  Duration failed_before_reboot{};
};

std::unique_ptr<Role> start_host(const NodeContext& context, const ProcessStart& start = {});

}  // namespace layercast::inline host
