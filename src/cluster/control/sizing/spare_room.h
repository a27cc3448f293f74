// The room that stand-ins need, so that a crowd outlives some of its machines. It touches no clock.
// See journal/decisions/spare-room.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/control/sizing/capacity.h"
#include "core/scenario/host_room.h"

namespace layercast::inline control {

// Whether hosts play each other's phones. By default, only those that share no core do.
enum class StandInUse { kAuto, kAlways, kNever };

struct StandInChoice {
  StandInUse when = StandInUse::kNever;
  // The share of the machines that may be lost, or of the hosts if those always stand in.
  std::optional<double> survive;
};

// Of each host among the tenants.
HostRoom room_of_a_host(double cores, const Scenario& scenario, const Costs& costs,
                        const Tenants& tenants);

struct Survivors : Shortage {
  double phones = 0;  // That they would offer to play, with their own.
};

// What is left of the `rooms` of machines, or of hosts, when the largest are lost. That is the
// chosen share of them, or a tenth, and at least one unless the share is 0. With no choice made, a
// lone one is taken to last. Each of the rest offers that share of its room.
Survivors survivors_of(std::vector<double> rooms, const StandInChoice& choice, double offered);

}  // namespace layercast::inline control
