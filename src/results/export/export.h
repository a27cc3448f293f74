#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "results/storage/run_directory.h"

namespace layercast::inline results {

enum class ExportDetail {
  kOutcomes,
  // With a column "host": the one whose outcome counts.
  kHosts,
  // And one called "counted". After each phone's row come its reports that do not count, as their
  // hosts wrote them.
  kAllReports,
};

// Streams the run's outcomes as CSV, ordered by segment and then phone, under the heading
// "segment,phone,group,layer,cause,absent". An unreported outcome has no row. Returns how many
// those are. Throws BadInput, after the rows that there are, if there are none or if damage to a
// store may have cost some.
std::uint64_t export_outcomes(const RunDirectory& run,
                              const std::function<void(std::string_view text)>& write,
                              ExportDetail detail = ExportDetail::kOutcomes);

}  // namespace layercast::inline results
