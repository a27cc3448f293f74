// Runs of 0.7.0 and before had a two-state chain for fading, and replay with it. Nothing else uses
// it.
//
// A phone has one Poisson clock, and each tick has one uniform number. A low number starts a fade
// and a high one ends it, by limits that follow from the margin. So a sturdy mode's fades lie
// within a fast one's.
#pragma once

#include <functional>

#include "core/base/random.h"
#include "core/channel/radio/fading.h"
#include "core/channel/two_state_chain.h"

namespace layercast::inline channel {

// It has Rice's share of time below the mode's threshold, and about his rate of crossings.
TwoStateChain fading_chain(const Fading& fading, double margin_db);

// Calls `fade(begin, end)` until it has covered the bad times from `from_ms` to `to_ms`, both
// included. Some may lie outside.
void walk_fading_chain(const Fading& fading, double margin_db, const Random& random, double from_ms,
                       double to_ms, const std::function<void(double, double)>& fade);

}  // namespace layercast::inline channel
