// A model has room for one trace, and a further one's mean loss and mean outage say little of it:
// stray losses hide its long outages.
#pragma once

#include <vector>

#include "core/scenario/event_channels.h"

namespace layercast::inline planner {

// Where traces strike a phone together, they are laid over each other at several offsets, and
// replayed as one. Beside a radio link each gives way to the model that `fit` finds for it.
std::vector<EventChannel> with_traces_stacked(const Scenario& scenario,
                                              std::vector<EventChannel> channels);

}  // namespace layercast::inline planner
