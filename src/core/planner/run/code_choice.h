// Gives the shuffled code to as many layers as can have it, once a run is planned for dense rows.
//
// The lighter its rows, the more packets its law asks for. So the tables choose each layer's grade,
// within what the same packets leave of the promises and of a tolerance on the bitrate. If the run
// then lacks its certificate, its bitrate or its low risk, it starts again from the sturdy grade,
// for which packets may move. If even that is too much, the layers that are cheapest to decode
// stay dense.
#pragma once

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The share of the mean bitrate that cheaper decoding may cost.
inline constexpr double kCodeTolerance = 0.0025;
// The same for a shorter spread.
inline constexpr double kBitrateTolerance = 0.0025;
// What may be measured of that, since a measurement has an error too.
inline constexpr double kMeasuredTolerance = 0.85 * kBitrateTolerance;

// It gives `dense` back if the scenario names a code of its own, or if no layer can do better.
// A run from certified_within() comes with the same `allowed`, and keeps its packets.
CertifiedRun with_faster_codes(const CertifiedRun& dense, std::span<const double> allowed = {});

}  // namespace layercast::inline planner
