// The worst offset at which a phone can replay a trace.
//
// A phone's frames begin a segment apart, so it keeps its offset within a segment through a whole
// pass of the trace. A pass is the trace's period, or all of it if it has none. An offset's failure
// is the mean over the frames of a pass. A phone whose offset moves from one pass to the next does
// no worse than at the worst.
//
// The worst offset counts if the trace has a period, or if the run goes through all of it.
// Otherwise a phone meets only some frames, by luck, which is the risk's business. The mean over
// all offsets then counts, unless the worst is worse than chance explains, as with a period and
// some noise.
//
// An offset is a whole packet and a fraction. The fraction only matters where it moves some slot on
// to the next packet, so there are no more different ones than slots. They are taken in stretches,
// and a slot counts as lost if it is at either end of one. With a stretch for each, that is exact.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/planner/probability/certainty.h"
#include "core/planner/probability/phone_channel.h"
#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

// A proven bound on the failure at every offset. It is refined until it is within `limit` or
// plainly never will be, and with `tight` until it is near the truth. Nothing unless one trace is
// all that these layers lose packets to, or if that is too long or better sampled.
std::optional<Finding> prove_on_trace(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers, double limit,
                                      bool tight);

// Where there is no such proof: the offset that does worst in each trace that these layers meet,
// if it counts. It looks at every whole packet, with the fractions that lie `share` through some
// stretches. Where sizes vary, the largest may keep in step with a trace's period, so its worst
// frame stands for all.
std::vector<KeptOffset> worst_offsets(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers, double limit,
                                      double share, bool sizes_vary);

}  // namespace layercast::inline planner
