// Tells a pause of the whole process from a wait of one thread. A host's loop also stands still
// when it waits in the kernel: for a new receiver to get a CPU, for a lock in fork(), or for the
// disk under its log. That is overload. So a thread that does nothing but sleep keeps the watch.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline evidence {

class PauseWatch {
 public:
  struct Pause {
    Instant from;
    Instant to;
  };

  // Throws MachineFailure if there is no thread to be had.
  explicit PauseWatch(const Scenario& scenario);
  ~PauseWatch();

  // From when the thread last ran before the first pause since the last call, to the end of the
  // last pause, if there was one. It waits for the thread to look, so no pause before the call is
  // overlooked.
  std::optional<Pause> take_pause();

 private:
  void watch(const Scenario& scenario);

  std::mutex mutex_;
  std::condition_variable changed_;
  bool asked_ = false;
  bool stopping_ = false;
  std::optional<Pause> pause_;
  std::thread thread_;
};

}  // namespace layercast::inline evidence
