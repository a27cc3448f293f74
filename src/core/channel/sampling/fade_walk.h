// Draws a chain one whole stay at a time, from any moment of the run, without its past.
//
// The chain's time is cut into stretches, and each has a random stream of its own. The first draw
// is how long before the stretch's end the chain last forgot its state, and the second is the state
// that it then took:
//
//   |--- stretch k - 1 ----------x-----|--- stretch k ------------------x--|
//                                '------> the state at the start of k
//                                      |-- stays, drawn one by one -----|
//
// So the state at a stretch's start needs only the stretch before it, or rarely a few. Up to the
// last time of forgetting, a Poisson process is as if nothing were known of it, so the stays there
// are the chain's ordinary ones.
#pragma once

#include <cstdint>

#include "core/base/random.h"
#include "core/channel/sampling/block_times.h"
#include "core/channel/slot_bits.h"
#include "core/channel/two_state_chain.h"
#include "core/timeline/timeline.h"

namespace layercast::inline channel {

// Whether the walk is quicker than drawing every slot, a word at a time.
bool has_long_stays(const TwoStateChain& chain, const FrameTiming& frame);

// Sets the bits of the block's slots in which the chain is bad, in clear words. `phase` is how much
// of a step had passed when the run began.
void walk_fades(const TwoStateChain& chain, double phase, const Random& random,
                const Timeline& timeline, const BlockTimes& times, std::uint32_t segment,
                SlotWords bad);

}  // namespace layercast::inline channel
