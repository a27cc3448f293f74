#pragma once

#include <nlohmann/json_fwd.hpp>

#include "os/clock.h"
#include "results/storage/run_directory.h"

namespace layercast::inline cli {

// The advice of web/report_advice.h, or null if it takes too much work or is not there by `limit`.
// A process of its own searches for it, since a planner cannot be stopped in mid-search.
nlohmann::ordered_json bounded_advice(const RunDirectory& run, Instant limit);

}  // namespace layercast::inline cli
