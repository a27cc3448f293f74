// Decides when a host's preview of a segment may leave. It touches no socket or clock. See
// results/evidence/previews.h.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "cluster/host/seal_log.h"
#include "core/timeline/segment_times.h"
#include "results/format/batch.h"

namespace layercast::inline host {

class Previewer {
 public:
  struct Handlers {
    std::function<void(Batch preview)> send = [](const Batch&) {};
    std::function<void(Range segments)> withdraw = [](Range) {};
  };

  Previewer(const SegmentTimes& times, Handlers handlers);

  // The host's receivers had finished with the segment by `now`, which its clock puts at run
  // time `time`. Unless the radio alone decided every outcome, there is no preview.
  void offer(Batch batch, Instant now, Duration time);
  // Sends those that the readings show to have been on time, unless they are sealed by now.
  // Returns whether to ask for the time.
  [[nodiscard]] bool review(std::span<const ClockReading> readings, std::uint32_t first_unsealed,
                            Instant now);
  // As a SealLog's.
  void take_back(const LeapRecord::Behind& behind);

 private:
  struct Waiting {
    Batch batch;
    Instant done_by;
    Duration spare;
  };

  bool is_confirmed(const Waiting& one, std::span<const ClockReading> readings) const;

  const SegmentTimes times_;
  const Handlers handlers_;
  std::vector<Waiting> waiting_;
  SealLog sent_;
};

}  // namespace layercast::inline host
