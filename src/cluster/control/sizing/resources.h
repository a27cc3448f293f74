// What a node has to give to a new run, and with whom it shares that.
#pragma once

#include <cstdint>
#include <string>

#include "os/machine.h"

namespace layercast::inline control {

struct Resources {
  // See os/machine.h for these four.
  std::string machine_name;
  std::uint64_t cores_id = 0;
  double cores = 0;
  MemoryLimits free_memory;
  // What the node and its receivers hold now, which a new run gets.
  std::uint64_t held_memory = 0;
  std::uint64_t free_disk = 0;
};

Resources own_resources(const Path& data_directory);

// Of this process, if it is a host.
std::uint32_t running_receivers();

}  // namespace layercast::inline control
