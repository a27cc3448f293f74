// A host's process that is killed while it hangs leaves no record of that, and the time would pass
// for time down. So another thread watches it, and tells the towers while it is held: see
// holdup_witness.h. That takes neither the data directory nor the log, which may be what holds it.
#pragma once

#include <atomic>
#include <stop_token>
#include <thread>

#include "cluster/control/supervisor/node_request.h"
#include "os/clock.h"

namespace layercast::inline control {

class HoldupWatch {
 public:
  // It watches only a host, and only if there is a thread to be had.
  explicit HoldupWatch(const NodeRequest& request);

  // At every beat. The process is held for as long as a call is overdue, less its pauses.
  void note_progress() { has_progressed_ = true; }
  // From now on it looks less often, and tells only of longer holdups.
  void note_started() { has_started_ = true; }
  bool has_started() const { return has_started_; }
  // Unlike the destructor, it does not wait for the thread.
  void end() { thread_.request_stop(); }

 private:
  void watch(const std::stop_token& stop, const NodeRequest& request);

  std::atomic<bool> has_progressed_ = false;
  std::atomic<bool> has_started_ = false;
  std::jthread thread_;
};

// For a host whose disk cannot tell the next start. It takes up to 0.4 s, and throws nothing.
void tell_towers_of_failed_start(const NodeRequest& request);

}  // namespace layercast::inline control
