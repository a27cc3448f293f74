// Whether losses come back at fixed times, which no model of bursts does.
#pragma once

#include "core/channel/loss_model.h"

namespace layercast::inline channel {

// Under bursts, the correlation of two packets' fates only falls as they lie further apart. This is
// true if it rises again, by more than chance explains, within so many packets.
bool has_rhythm(const LossTrace& trace, double longest_period);

}  // namespace layercast::inline channel
