// The proven bound on the shuffled code's failure, for any w and P.
// journal/decisions/shuffled-code.md derives it, and names its terms.
#pragma once

#include "core/coding/code.h"

namespace layercast {

// The largest ratio of the bound to the law, over the spare packets at which the law is below 1.
double bound_over_law(const LayerAllocation& layer);

}  // namespace layercast
