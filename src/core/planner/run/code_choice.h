// Gives the shuffled code to as many layers as can have it, once a run is planned for dense rows.
//
// Its law asks for about one more packet heard in 1,400, and for many more where failures must be
// very rare. If the run would lose its certificate, too much of its bitrate or its low risk, it
// gets the sturdy grade. If even that is too much, the layers that are cheapest to decode stay
// dense. Layers whose own promises have room then go back to the usual grade.
#pragma once

#include "core/planner/run/attempts.h"

namespace layercast::inline planner {

// The share of the mean bitrate that cheaper decoding may cost, or a shorter spread.
inline constexpr double kBitrateTolerance = 0.0025;
// What may be measured of that, since a measurement has an error too.
inline constexpr double kMeasuredTolerance = 0.85 * kBitrateTolerance;

// It gives `dense` back if the scenario names a code of its own, or if no layer can do better.
// A run from certified_within() comes with the same `allowed`, and keeps its packets.
CertifiedRun with_faster_codes(const CertifiedRun& dense, std::span<const double> allowed = {});

}  // namespace layercast::inline planner
