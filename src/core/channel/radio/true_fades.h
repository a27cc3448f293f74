// Rice's figures for the fades below a mode's threshold, to which a seat's chain is fitted.
#pragma once

#include "core/channel/radio/propagation.h"

namespace layercast::inline channel {

struct Fades {
  double share = 0;
  double per_period = 0;
};

// A fade lies below the SINR for a BLER of a half.
Fades true_fades(const Fading& fading, double margin_db);

}  // namespace layercast::inline channel
