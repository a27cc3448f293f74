// Improves the order of slots on sampled paths, with new ones in each round.
//
// A path's margin is the least, over the layers that its promise needs, of packets heard over K.
// The paths that count are those that only just fail or only just decode. A cell's value to a layer
// is the share of it that they heard, and each path is credited to all of its nearly weakest
// layers. Each density then grows with its value over the layer's mean. That finds blocks at the
// ends by itself. The edge of the spread moves to whichever neighbour's slots have the higher
// value.
#pragma once

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// The steps fall from `boldness` to a third of that, so call it again with less. The policy's
// prices must be settled.
SlotOrder better_order(const Policy& policy, double boldness, bool edge_is_free);

}  // namespace layercast::inline planner
