// Chooses each layer's groups and global rows: the least decoding time for a little bitrate.
//
// A code's harm is the bitrate that it loses the crowd, and the bitrate of the slots that it takes
// to make up for what it loses the promises. At a price for harm, each layer climbs to its best
// code by itself. The lowest price that stays within an allowance gives a design, and the search
// then balances, judges and certifies it. If it fails there, the allowance shrinks.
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
