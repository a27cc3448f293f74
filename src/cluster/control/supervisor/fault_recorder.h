// Records that a fault has struck, and later that it has lasted. The collectors store both, so a
// verdict knows of them whatever becomes of the operator.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/control/supervisor/courier.h"

namespace layercast::inline control {

Report supervisors_report(RunId run, Incarnation::Mark mark);

class FaultRecorder {
 public:
  using Recorded = std::function<void(const FaultRecord& record)>;

  // Keeps references to the first three.
  FaultRecorder(Loop& loop, Network& network, const Layout& layout, Recorded recorded);

  // It has lasted, and is final, after these times, unless lifted() is called before.
  void struck(RunId run, FaultRecord fault, Duration until_lasted, Duration until_final);
  void lifted() { ends_.clear(); }

  // The last run that struck, and its records.
  RunId run() const { return run_; }
  const std::vector<FaultRecord>& records() const { return records_; }

 private:
  void record(const FaultRecord& fault);
  void deliver();

  Loop& loop_;
  Network& network_;
  const Layout& layout_;
  Recorded recorded_;
  RunId run_ = 0;
  std::vector<FaultRecord> records_;
  std::vector<Subscription> ends_;
  std::vector<Report> unacknowledged_;
  std::optional<Courier> courier_;  // It has the first of those.
  Subscription next_delivery_;
};

}  // namespace layercast::inline control
