#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "results/storage/run_directory.h"

namespace layercast::inline results {

// Streams the run's outcomes as CSV, ordered by segment and then phone, under the heading
// "segment,phone,group,layer,cause,absent". An unreported outcome has no row. Returns how many
// those are. Throws BadInput, after the rows that there are, if there are none or if damage to a
// store may have cost some. `with_hosts` adds a last column, "host".
std::uint64_t export_outcomes(const RunDirectory& run,
                              const std::function<void(std::string_view text)>& write,
                              bool with_hosts = false);

}  // namespace layercast::inline results
