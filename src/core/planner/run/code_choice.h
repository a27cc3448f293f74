// Settles each layer's rule for XOR and dense rows, once for the run: the fastest that costs little
// enough.
//
// A part of the tolerance buys the promises some room, and the rest is room for the bitrate. The
// rules are the fastest whose harms fit in all of it. If a target is then missed, the layers below
// it get heavier rules, and in the end keep the scenario's own code.
#pragma once

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The share of the mean bitrate that cheaper decoding may cost, or a shorter spread.
inline constexpr double kBitrateTolerance = 0.0025;
// What may be measured of that, since a measurement has an error too.
inline constexpr double kMeasuredTolerance = 0.85 * kBitrateTolerance;

// `plain` itself if no other codes will do.
CertifiedRun with_cheaper_codes(const CertifiedRun& plain);

// Only the first rules, for a policy with settled prices and no certificate yet.
std::optional<CertifiedRun> certified_with_fastest_codes(const Policy& plain);

}  // namespace layercast::inline planner
