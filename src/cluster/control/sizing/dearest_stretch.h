// A crowd that may fall behind need not keep pace with its dearest segment, but only with the
// dearest stretch of them. See journal/decisions/full-machines.md.
#pragma once

#include <cstdint>
#include <span>

#include "cluster/control/sizing/dearest_segments.h"
#include "core/base/ranges.h"

namespace layercast::inline control {

// The segments whose costs ask for the most work in each frame, if that may be up to `backlog`
// frames behind. The pace that they ask for is their sum / (their number + backlog).
Range dearest_stretch(std::span<const double> costs, double backlog);

// That pace, as a share of the cost of the `dearest` segment. The guessed `costs` only find the
// stretch, which is then played anew. A run of equal segments has a share of 1.
double pace_against(const Planner& planner, std::uint32_t dearest, std::span<const double> costs,
                    double backlog, const Meter& meter = cpu_seconds_to_play);

}  // namespace layercast::inline control
