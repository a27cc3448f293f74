// What this machine has to give to this process.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "core/base/files.h"

namespace layercast::inline os {

struct Machine {
  // Within this process's CPU affinity and its control groups' quotas.
  double cores = 1;
  // What can be had without swapping, on the machine and in each control group above this process.
  std::uint64_t free_memory = 0;
};

// Knows both versions of control groups. `root` holds the kernel's `proc` and `sys`.
Machine this_machine(const Path& root = "/");
// Only its cores.
double cores_allowed(const Path& root = "/");

// The bytes that are free under each limit on this process: the machine's, and its control groups'.
// On one machine, processes under the same limit have the same key for it.
using MemoryLimits = std::map<std::uint64_t, std::uint64_t>;
MemoryLimits memory_limits(const Path& root = "/");

// Equal for processes that share their cores: on one machine, with the same CPUs and quota. But it
// is equal too on machines that were cloned from one snapshot.
std::uint64_t cores_id();
// Differs between such clones, but also between containers on one machine.
std::string machine_name();

// Under a tenth is free, on the machine or in a control group above this process.
bool is_short_of_memory(const Path& root = "/");

// The bytes that this process may still write to the disk that holds `path`, or would hold it.
std::uint64_t free_disk_space(const Path& path);

// The number after `label` in one of the kernel's text files, if there is one.
std::optional<std::uint64_t> number_after(const std::string& label, const Path& file);

// Lets this process open as many descriptors as its hard limit allows. Throws MachineFailure if
// that is too few for a part of a cluster of so many nodes.
void allow_links_to(std::size_t nodes);

std::size_t open_file_limit();

}  // namespace layercast::inline os
