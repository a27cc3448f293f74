// layercast-receiver: one of a host's receivers. Thousands run on one machine, so it links no more
// than a phone needs.

#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>

#include "cluster/receiver/invocation.h"
#include "cluster/receiver/lean_heap.h"
#include "cluster/receiver/receiver.h"
#include "cluster/receiver/shared_memory.h"
#include "core/base/error.h"

namespace layercast::inline receiver {
namespace {

// A host's receivers together weigh no more with the scheduler than the host does, as far as the
// lowest priority allows. Each step of niceness divides a weight by 1.25: see sched(7).
int niceness_among(std::uint32_t receivers) {
  constexpr int kLowestPriority = 19;
  constexpr double kStep = 1.25;
  int niceness = getpriority(PRIO_PROCESS, 0);
  for (double weight = receivers; weight > 1 && niceness < kLowestPriority; ++niceness)
    weight /= kStep;
  return niceness;
}

// The descriptor is closed after this, so no other receiver's result table is within reach.
Mapping map_own_table(const Invocation& invocation, const RunSettings& settings) {
  const std::size_t size = ResultTable::bytes_for(settings);
  return {Descriptor(invocation.tables), Mapping::Access::kReadWrite, invocation.receiver * size,
          size};
}

[[noreturn]] void receive(const Invocation& invocation) {
  const Mapping ring_memory(Descriptor(invocation.ring), Mapping::Access::kReadOnly);
  RingReader ring(ring_memory.bytes());
  const RunSettings settings = parse_run_settings(ring.settings());
  const Mapping table_memory = map_own_table(invocation, settings);
  ResultTable table(table_memory.bytes(), settings);
  const PhoneShare share{settings.assignment(), invocation.host, invocation.receiver};
  const LeanHeap heap(settings.scenario, share.phones());
  Receiver receiver(settings, share, ring, table);

  // Starting at the host's priority lets a receiver resume promptly on a busy machine.
  table.set_ready_at(BootClock::now());
  if (setpriority(PRIO_PROCESS, 0, niceness_among(settings.receivers_per_host)) != 0) {
    throw_errno("cannot lower the priority");
  }
  while (receiver.step()) {
    if (!heap.is_overgrown()) continue;
    receiver.free_scratch();
    LeanHeap::trim();
  }
  // The host ends its receivers after its last batch, and counts any earlier end as a failure.
  while (true) pause();
}

}  // namespace
}  // namespace layercast::inline receiver

int main(int argc, char** argv) {
  using namespace layercast;
  try {
    receive(Invocation::parse({argv + 1, argv + argc}));
  } catch (const Error& error) {
    std::fprintf(stderr, "%s: %s\n", kReceiverProgram, error.what());
    return static_cast<int>(error.status());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", kReceiverProgram, error.what());
    return static_cast<int>(ExitStatus::kMachineFailed);
  }
}
