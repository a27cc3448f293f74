// How often the power of some branches lies below a level, in closed form.
#pragma once

#include "core/channel/radio/fading_process.h"

namespace layercast::inline channel {

// Chances down to about 1e-15 keep their first digits, at either end. The dither is left out.
double outage(const Branches& branches, double level);

}  // namespace layercast::inline channel
