// Tells the time that a thread took by itself from the time for which it was kept from its core.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/duration.h"

namespace layercast::inline os {

// The kernel's counts for one thread, since it began.
struct ThreadUsage {
  // On a core, by the scheduler's clock. Only some kernels leave out what a hypervisor stole.
  Duration running{};
  // The same in whole ticks of the timer, from which every kernel takes the stolen time.
  Duration sampled{};
  Duration tick{};
  // How often it left its core although nothing else wanted that: it slept, waited for a disk, or
  // was stopped or frozen. 0 if the kernel does not count.
  std::int64_t sleeps = 0;
};

// The calling thread's. It opens no file and keeps no memory.
ThreadUsage thread_usage();
// Only its `running`.
Duration thread_cpu_time();

// How long the thread ran between two readings, if all other time was taken from it while it was
// ready to run: it waited in the run queue, or a hypervisor had its core. Nothing if it slept, or
// if the kernel cannot tell.
std::optional<Duration> own_time_between(const ThreadUsage& before, const ThreadUsage& after);

}  // namespace layercast::inline os
