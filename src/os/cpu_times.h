// What the CPUs' time went to, as the kernel counts it.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <vector>

#include "core/base/duration.h"
#include "core/base/files.h"

namespace layercast::inline os {

// Since the boot, in steps of 10 ms on each CPU.
struct CpuTimes {
  Duration idle{};
  // To programs of lowered priority, but for the kernel's work for them.
  Duration niced{};
  Duration stolen{};  // By a hypervisor.
};

// Of these CPUs together, which are in order. Nothing unless the kernel under `root` tells of all.
std::optional<CpuTimes> cpu_times(std::span<const int> cpus, const Path& root = "/");

// Those that this process's main thread has started. Nothing if the kernel does not list them.
std::optional<std::vector<pid_t>> own_children();

}  // namespace layercast::inline os
