#include "cluster/control/sizing/resources.h"

#include "cluster/control/sizing/trial_receivers.h"
#include "os/cpu_times.h"

namespace layercast::inline control {

Resources own_resources(const Path& data_directory) {
  auto held = static_cast<std::uint64_t>(running_receivers() * kReceiverBytes);
  for (const char* kind : {"RssAnon:", "RssShmem:"})
    held += 1024 * number_after(kind, "/proc/self/status").value_or(0);
  return {.machine_name = machine_name(),
          .cores_id = cores_id(),
          .cores = this_machine().cores,
          .free_memory = memory_limits(),
          .held_memory = held,
          .free_disk = free_disk_space(data_directory)};
}

// They are the children of the host's main thread.
std::uint32_t running_receivers() { return own_children().value_or(std::vector<pid_t>()).size(); }

}  // namespace layercast::inline control
