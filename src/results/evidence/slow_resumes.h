// What the marks say of hosts that took too long to resume.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "core/scenario/run_settings.h"
#include "results/storage/report_store.h"

namespace layercast::inline results {

// By host with phones, the most segments that it took. `records` are the incarnations among the
// holdings.
//
// A host that lives to play counts for itself. For one that does not, the towers' word of its
// starts counts, in the segments of which it has no batch. There, the wait between two starts that
// both failed is its own delay too.
std::map<std::uint32_t, std::uint32_t> find_slow_resumes(const RunSettings& settings,
                                                         const Holdings& holdings,
                                                         std::span<const Incarnation> records);

}  // namespace layercast::inline results
