// Tells a pause of the whole process from a wait of one thread. A host's loop also stands still
// when it waits in the kernel: for a new receiver to get a CPU, for a lock in fork(), or for the
// disk under its log. That is overload. So a thread that does nothing but sleep keeps the watch.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "cluster/evidence/gap_watch.h"
#include "os/clock.h"

namespace layercast::inline evidence {

class PauseWatch {
 public:
  struct Pause {
    Instant from;
    Instant to;
  };

  // Throws MachineFailure if there is no thread to be had.
  explicit PauseWatch(Duration shortest = kBriefestPause);
  ~PauseWatch();

  // Those since the last call, each from when the thread last ran before it. Two with less than the
  // shortest between them are one. It waits for the thread to look, so no pause before the call is
  // overlooked.
  std::vector<Pause> take_pauses();

 private:
  void watch(Duration shortest);

  std::mutex mutex_;
  std::condition_variable changed_;
  bool asked_ = false;
  bool stopping_ = false;
  std::vector<Pause> pauses_;
  std::thread thread_;
};

}  // namespace layercast::inline evidence
