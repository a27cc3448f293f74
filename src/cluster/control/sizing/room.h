// How fast a machine is.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/control/sizing/costs.h"

namespace layercast::inline control {

struct MachineSpeed {
  double cores = 0;  // Those that a host there really gets.
  Costs costs;
  std::string processor;  // Its model, and the kernel that phones use on it.
};

// What an even deal would give a machine.
struct EvenShare {
  std::uint32_t phones = 0;
  std::uint32_t receivers = 0;
  // Hosts under another name may have the same cores, and are timed at the same time.
  bool may_share_cores = false;
};

// Plays some phones on these plans here, with made-up video, and starts some receivers. If the
// share is more than a trifle, it takes all cores for a second. It counts the cores that it
// gets, unless they are known.
MachineSpeed measure_speed(const Scenario& scenario, DearestPlans plans, const EvenShare& share,
                           std::optional<double> known_cores);

}  // namespace layercast::inline control
