// Chooses each layer's groups and global rows: the least decoding time for a little bitrate.
//
// A code's harm is the bitrate that it loses the crowd, and the bitrate of the slots that it takes
// to make up for what it loses the promises.
//
//   1. At falling prices for harm, each layer climbs to its best code by itself (layer_codes.h).
//   2. Of all the codes seen, take the fastest combination whose harm is within an allowance.
//   3. If that needs more slots for some layer, balance the packets again.
//   4. A fresh crowd measures the bitrate. If too much is lost, shrink the allowance and go to 1.
//   5. Certify it. A promise that is refused makes its own layers more cautious; go to 1.
#pragma once

#include "core/planner/search/search.h"

namespace layercast::inline planner {

// The share of the mean bitrate that cheaper decoding may cost, or a shorter spread.
inline constexpr double kBitrateTolerance = 0.0025;
// What may be measured of that, since a measurement has an error too.
inline constexpr double kMeasuredTolerance = 0.85 * kBitrateTolerance;

// `plain` is certified in the scenario's own codes, and is returned if no others will do. The
// result is certified too.
Evaluation with_cheaper_codes(Search& search, const Evaluation& plain);

}  // namespace layercast::inline planner
