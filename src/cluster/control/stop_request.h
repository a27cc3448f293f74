#pragma once

#include <csignal>
#include <vector>

#include "cluster/net/loop.h"

namespace layercast::inline control {

// Stops the loop when the user or the system asks this process to end, or its terminal hangs up.
// A log that has lost its reader is no such request, and no longer ends the process.
class StopRequest {
 public:
  explicit StopRequest(Loop& loop) {
    std::signal(SIGPIPE, SIG_IGN);
    for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
      if (number == SIGHUP && is_ignored(number)) continue;  // As under nohup.
      signals_.push_back(loop.on_signal(number, [this, &loop] {
        made_ = true;
        loop.stop();
      }));
    }
  }

  bool made() const { return made_; }

 private:
  static bool is_ignored(int number) {
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    return action.sa_handler == SIG_IGN;
  }

  bool made_ = false;
  std::vector<Subscription> signals_;
};

}  // namespace layercast::inline control
