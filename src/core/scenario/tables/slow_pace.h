// Video is not sent evenly. Between two key frames, an outage takes fewer packets than its share of
// a row of counts. So lost packets last as long as they would at the sender's slow pace.
#pragma once

#include "core/scenario/tables/late_counts.h"

namespace layercast::inline scenario {

// Sets each row's `stretch`. It stays 1 where the counts are even.
void stretch_to_slow_pace(std::vector<TimedCounts>& rows);

}  // namespace layercast::inline scenario
