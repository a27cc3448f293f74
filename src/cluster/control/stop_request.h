#pragma once

#include <csignal>
#include <vector>

#include "cluster/net/loop.h"

namespace layercast::inline control {

// Stops the loop when the user or the system asks this process to end.
class StopRequest {
 public:
  explicit StopRequest(Loop& loop) {
    for (const int number : {SIGINT, SIGTERM}) {
      signals_.push_back(loop.on_signal(number, [this, &loop] {
        made_ = true;
        loop.stop();
      }));
    }
  }

  bool made() const { return made_; }

 private:
  bool made_ = false;
  std::vector<Subscription> signals_;
};

}  // namespace layercast::inline control
