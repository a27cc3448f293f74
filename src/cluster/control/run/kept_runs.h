// The runs that a cluster keeps for an operator to fetch. A run is *collected* once some directory
// holds, synced, all that the cluster has of it. Only such a run is ever deleted.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/store/store_client.h"

namespace layercast::inline control {

// Of earlier runs together. The store commits nothing while it is rebuilt, and each 5,000 plans
// make that about 2 s longer.
inline constexpr std::uint64_t kMostEarlierPlans = 5000;

// Without the collected runs whose reports the collectors may have erased.
std::vector<KeptRun> fetchable(std::vector<KeptRun> runs);

// Those that are to go when another run starts: the ones that are not fetchable, and as many more
// of the collected as the limit demands, in the order of their collection.
std::vector<KeptRun> spent(std::vector<KeptRun> runs);

// Throws MachineFailure, naming the runs to fetch, if those that are not collected are over the
// limit. They are given oldest first.
void refuse_if_crowded(std::span<const KeptRun> runs);

// Makes this the cluster's run, unless that is refused, and deletes what is spent. It blocks.
// Returns the run's serial.
std::uint64_t begin_run(StoreClient& store, const RunSettings& settings, Duration limit);

}  // namespace layercast::inline control
