// How many phones a machine of a cluster can carry.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/control/sizing/trial_segment.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline control {

struct MachineSpeed {
  double cores = 0;  // Those that a host there really gets.
  PhoneCost phone;
  Duration dearest_phone{};
  std::string processor;  // Its model, and the kernel that phones use on it.
};

// All that shares a machine with its phones.
struct HostLoad {
  std::uint32_t hosts = 1;
  std::uint32_t receivers = 1;  // Of all its hosts.
  // Those of the feed that come in or go out, with the ones that it may have to take over.
  std::uint32_t streams = 1;
  double towers_cores = 0;
  std::uint32_t back_end_nodes = 0;
};

// Plays some phones on this plan here, with made-up video. If an even deal's `phones`, on so many
// `receivers`, are more than a trifle, it takes all cores for a second. Beside a run on air it
// takes only idle time, and goes by the `known_cores`.
MachineSpeed measure_speed(const Scenario& scenario, Plan plan, std::uint32_t phones,
                           std::uint32_t receivers, std::optional<double> known_cores);

// With the same slack as a run on one machine has.
double phones_that_fit(const Scenario& scenario, const MachineSpeed& speed, const HostLoad& load);

}  // namespace layercast::inline control
