// From the packets of a table of flags or sequence numbers to their replay.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Adds the packets that have no row, as `empty` and `skips` say, and gives each the time that the
// table's clock shows. Refuses the table where it needs one of those keys.
void replay_by_time(const Table& table, const TraceOptions& options, TraceFile& trace);

}  // namespace layercast::inline scenario
