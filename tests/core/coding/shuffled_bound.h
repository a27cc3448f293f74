// The proven bound on the shuffled code's failure, for any w and P.
// journal/decisions/dealt-rows.md derives it, and names its terms.
#pragma once

#include <vector>

#include "core/coding/code.h"

namespace layercast {

// G(a, m): that each of so many of the layer's XOR rows has an even number of so many sources.
double chance_of_even_rows(const LayerAllocation& layer, int sources, int rows);

// By the spare packets heard, up to kLawSpare or all.
std::vector<double> proven_failures(const LayerAllocation& layer);

// The largest ratio of the bound to the law, over the spare packets at which the law is below 1.
double bound_over_law(const LayerAllocation& layer);

}  // namespace layercast
