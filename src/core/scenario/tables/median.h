#pragma once

#include <vector>

namespace layercast::inline scenario {

// The lower of the middle two. 0 of none.
double median(std::vector<double> values);

}  // namespace layercast::inline scenario
