// From the counts of intervals to packets. Counts do not say when in its interval a packet was
// lost, so the losses are put where they make the longest outages.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

struct RowCounts {
  std::int64_t sent = 0;
  std::int64_t lost = 0;
};

// There is one interval for each of the table's rows, and none loses more than it sent.
TraceFile replay_of(std::vector<RowCounts> intervals, const Table& table,
                    const TraceOptions& options);

}  // namespace layercast::inline scenario
