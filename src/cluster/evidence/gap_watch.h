#pragma once

#include <optional>

#include "core/base/files.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline evidence {

// Well above the kernel's tick, by which its counts may lag.
inline constexpr Duration kBriefestPause = std::chrono::milliseconds(50);

// No shorter pause matters to the scenario's deadline.
Duration shortest_pause_in(const Scenario& scenario);

// Tells a pause from overload. A thread that is short of CPU is always either running or in a run
// queue, and the kernel counts both. Time spent in neither, and not asleep by choice, is a gap: a
// stop signal, a freezer, a debugger or a suspended machine. It watches the thread that makes it.
class GapWatch {
 public:
  // It overlooks shorter gaps.
  explicit GapWatch(Duration shortest_gap = kBriefestPause);

  Duration shortest_gap() const { return shortest_gap_; }

  // On a kernel that lacks those counts, a gap may also be a wait for the CPU.
  bool counts_queueing() const { return last_.busy.has_value(); }

  // The thread chose to wait for this long.
  void excuse(Duration time) { excused_ += time; }

  // If there has been a gap since the last call, when the thread should have been back from its
  // waiting: the gap lies between then and now. One system call.
  std::optional<Instant> find_gap();

  // How much of the time between the last two calls the thread really spent in its chosen waiting.
  Duration idle() const { return idle_; }

 private:
  struct Reading {
    Instant at;
    std::optional<Duration> busy;
  };

  Reading take_reading() const;
  std::optional<Duration> time_running_or_queued() const;

  Descriptor counts_;
  Duration shortest_gap_;
  Reading last_;
  Duration excused_{};
  Duration idle_{};
};

}  // namespace layercast::inline evidence
