// What this machine has to give.
#pragma once

#include <cstdint>

namespace layercast::inline control {

struct Machine {
  // Within this process's CPU affinity and its control group's quota.
  double cores = 1;
  std::uint64_t free_memory = 0;
};

Machine this_machine();

// Lets this process open as many descriptors as its hard limit allows. Throws MachineFailure if
// that is too few for a part of a cluster of so many nodes.
void allow_links_to(std::size_t nodes);

}  // namespace layercast::inline control
