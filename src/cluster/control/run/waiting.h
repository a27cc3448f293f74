// How an operator waits before air time.
#pragma once

#include <functional>

#include "cluster/control/run/rehearsal.h"
#include "cluster/control/status/readiness.h"
#include "cluster/control/stop_request.h"
#include "cluster/control/supervisor/supervisor.h"
#include "core/base/error.h"

namespace layercast::inline control {

// How long a run that could start waits for a node that it can do without.
inline constexpr Duration kWaitForSpares = std::chrono::seconds(5);

// Runs the loop, and asks `done` every 20 ms, until `limit`. Throws MachineFailure on a stop.
bool poll_until(Loop& loop, const StopRequest& stop, const std::function<bool()>& done,
                Instant limit);

// Throws AirTaken if the nodes show another run that this one may not replace.
void refuse_taken_air(std::span<const NodeState> nodes, const SupervisorLinks& supervisors,
                      const RehearsalOptions& options);

// Gives up on stragglers once no node has got ready for kWaitForSpares.
class Stragglers {
 public:
  bool are_given_up(const Readiness& state);

 private:
  std::size_t most_ready_ = 0;
  Instant since_ = BootClock::now();
};

// The `remark` follows the list of what is missing.
MachineFailure not_ready(const Readiness& state, const std::string& remark = "");

}  // namespace layercast::inline control
