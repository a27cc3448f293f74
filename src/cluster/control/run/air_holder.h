// Whose run a new one would end. It touches no socket.
#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "cluster/control/status/readiness.h"
#include "core/base/error.h"

namespace layercast::inline control {

// Another run has the air, and this one may not replace it. It was never stored.
struct AirTaken : MachineFailure {
  using MachineFailure::MachineFailure;
};

struct AirHolder {
  RunId id = 0;
  RunOnAir run;
  bool has_begun = true;  // Or else it is stored, and its operator waits for the nodes.
};

// The towers say. While faults hold them or they lack the time, any node that keeps it does. After
// the last block, a run has the air for as long as a host still plays it.
// Nobody starts the runs that are `given_up`, though a tower may not have noticed yet.
std::optional<AirHolder> air_holder(std::span<const NodeState> nodes, const IsStruck& was_struck,
                                    const std::set<RunId>& given_up);

// A tower holds another run, or knows that this one is over. No other node's word then counts.
bool towers_know_better(std::span<const NodeState> nodes, RunId run);

// It passes by itself, soon after the last deadline.
bool may_an_unheard_host_play(std::span<const NodeState> nodes);

// Says whose run that is, when it ends, and what the user can do.
AirTaken refusal_for(const AirHolder& holder, std::chrono::system_clock::time_point now);

}  // namespace layercast::inline control
