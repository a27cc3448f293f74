// The runs that a cluster keeps for an operator to fetch. A run is *collected* once it has left the
// air, and some directory holds all that the cluster has of it. It is *whole* if no host owes that
// directory a report either. It has *expired* once a few runs that began later have been whole
// since. Only an expired run leaves the collectors and the store. Until then just its plans may go,
// if it is collected or lacks only the third collector's word for that: see KeptRun::plans_saved.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cluster/store/store_client.h"

namespace layercast::inline control {

inline constexpr std::size_t kWholeRunsKept = 4;

// Of earlier runs together. The store commits nothing while it is rebuilt, and each 5,000 plans
// make that about 2 s longer.
inline constexpr std::uint64_t kMostEarlierPlans = 5000;

bool has_expired(const KeptRun& run);

// Of the store's list of whole runs, those whose reports the collectors may erase.
std::vector<RunId> expired(std::span<const WholeRun> whole);

// Without the blank ones. Nor those that have expired, unless the store has plans of them that
// nobody has fetched.
std::vector<KeptRun> fetchable(std::vector<KeptRun> runs);

// What is to go when another run starts: the runs that are not fetchable, and the plans of as many
// more as the limit demands: the whole ones in their order, the other collected ones, and then
// those whose plans are saved, each oldest first. The plans of another release stay and do not
// count, since this one's planner may not give them again.
std::vector<Deletion> spent(std::vector<KeptRun> runs);

// Throws MachineFailure, naming the runs to fetch, if those that must stay are over the
// limit. They are given oldest first.
void refuse_if_crowded(std::span<const KeptRun> runs);

// Makes this the cluster's run, unless that is refused, and deletes what is spent. It blocks.
// Returns the run's serial, which is above `known_serial`. `last` is as in StoreClient::begin_run.
std::uint64_t begin_run(StoreClient& store, const RunSettings& settings, Duration limit,
                        std::uint64_t known_serial = 0, std::optional<std::uint64_t> last = {});

}  // namespace layercast::inline control
