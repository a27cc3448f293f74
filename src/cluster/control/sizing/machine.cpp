#include "cluster/control/sizing/machine.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

#include "core/base/error.h"
#include "os/out_of_memory.h"

namespace layercast::inline control {
namespace {

// This process's place in the unified hierarchy of control groups.
Path control_group() {
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::")) return line.substr(3);
  }
  return "/";
}

// A limit that is not set reads "max", which is no number.
void apply_limits(const Path& group, Machine& machine) {
  const Path directory = "/sys/fs/cgroup" / group.relative_path();
  if (double quota = 0, period = 0; std::ifstream(directory / "cpu.max") >> quota >> period) {
    machine.cores = std::min(machine.cores, quota / period);
  }
  if (std::uint64_t bytes = 0; std::ifstream(directory / "memory.max") >> bytes) {
    machine.free_memory = std::min(machine.free_memory, bytes);
  }
  if (group.has_relative_path()) apply_limits(group.parent_path(), machine);
}

}  // namespace

Machine this_machine() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  Machine machine{static_cast<double>(CPU_COUNT(&allowed)),
                  available_memory().value_or(std::numeric_limits<std::uint64_t>::max())};
  apply_limits(control_group(), machine);
  return machine;
}

void allow_links_to(std::size_t nodes) {
  constexpr std::size_t kOtherDescriptors = 256;  // etcd refuses to start with 150.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (const std::size_t needed = nodes + kOtherDescriptors; limit.rlim_max < needed) {
    throw MachineFailure("the limit on open files (ulimit -n) is " +
                         std::to_string(limit.rlim_max) + ", and this cluster needs " +
                         std::to_string(needed));
  }
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace layercast::inline control
