// A process that is killed while it is stuck in its start leaves no record, and the time would pass
// for time down. So another thread watches the start, and tells the towers while it is held: see
// start_witness.h. That takes neither the data directory nor the log, which may be what holds it.
#pragma once

#include <atomic>
#include <stop_token>
#include <thread>

#include "cluster/control/supervisor/node_request.h"
#include "os/clock.h"

namespace layercast::inline control {

class StartWatch {
 public:
  // It watches only a host, and only if there is a thread to be had.
  explicit StartWatch(const NodeRequest& request);

  // The start is held for as long as this is not called. Pauses of the process do not count.
  void note_progress() { has_progressed_ = true; }
  // Unlike the destructor, it does not wait for the thread.
  void end() { thread_.request_stop(); }

 private:
  void watch(const std::stop_token& stop, const NodeRequest& request);

  std::atomic<bool> has_progressed_ = false;
  std::jthread thread_;
};

// For a host whose disk cannot tell the next start. It takes up to 0.4 s, and throws nothing.
void tell_towers_of_failed_start(const NodeRequest& request);

}  // namespace layercast::inline control
