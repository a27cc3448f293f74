// Settles each layer's rule for XOR and dense rows, once for the run: the fastest that costs little
// enough.
//
// A rule's harm is what it adds to the one cost, on sampled paths of a few segments. Each layer
// takes the rule whose time and priced harm add up to the least. If the run then loses its
// certificate or too much bitrate, it tries again with more caution.
#pragma once

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The share of the mean bitrate that cheaper decoding may cost, or a shorter spread.
inline constexpr double kBitrateTolerance = 0.0025;
// What may be measured of that, since a measurement has an error too.
inline constexpr double kMeasuredTolerance = 0.85 * kBitrateTolerance;

// `plain` has the scenario's own codes, and settled prices. Nothing if no others will do.
std::optional<CertifiedRun> with_cheaper_codes(const Policy& plain);

}  // namespace layercast::inline planner
