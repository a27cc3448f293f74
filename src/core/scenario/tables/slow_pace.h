// Video is not sent evenly. Between two key frames, an outage takes fewer packets than its share of
// a row of counts. So lost packets last as long as they would at the sender's slow pace.
#pragma once

#include "core/scenario/tables/late_counts.h"

namespace layercast::inline scenario {

// Sets each row's `stretch`. No counts show a key frame that every row has, nor, unless the rows
// `are_timed`, whether a larger one lasted longer. So it refuses those whose losses have no certain
// length, unless `even_rows` or `slowest_rate` gives them one.
void time_losses(std::vector<TimedCounts>& rows, bool are_timed, const Table& table,
                 const TraceOptions& options);

}  // namespace layercast::inline scenario
