// Proofs for the worst phone that replays a trace, at whichever offset it starts.
//
// A phone's frames begin a segment apart, so it keeps its offset within a segment through a whole
// pass of the trace. A pass is the trace's period, or all of it if it has none. An offset's failure
// is the mean over the frames of a pass, and the worst offset counts. A phone whose offset moves
// from one pass to the next does no worse than at the worst.
//
// Which frames a run shorter than the trace meets is luck, and the risk's business. So the mean
// over all offsets counts where the worst is no worse than chance explains, and would cost a phone
// less than one more segment of the run.
//
// Where sizes vary, a phone also keeps which frame meets which segment. So every start is walked
// through the run's own sizes. The worst start counts if the run goes through a whole pass, or if
// the sizes fall on its frames worse than chance explains.
//
// All are of the layers that meet a trace, and take XOR rows for an ideal code. Where those layers
// meet several traces, the bounds for each are added up.
#pragma once

#include <span>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

bool meets_trace(const PhoneModel& phone, std::uint8_t mode);
// In any mode.
bool has_trace(const PhoneModel& phone);

// Over which of a trace's offsets a failure is taken.
enum class Offsets { kWorst, kMean };

// Without `tight`, a loose bound within `limit` will do.
double prove_on_traces(const UsedSlots& slots, const PhoneModel& phone,
                       std::span<const PlacedLayer> layers, Offsets offsets, double limit,
                       bool tight);

// One of a promise's phones.
struct TraceClaim {
  const Promise* promise = nullptr;
  const PhoneModel* phone = nullptr;
  double limit = 0;
};

// The same for each claim over a run, in the segments that are not shed. Strata of a run have no
// order, so for those no start is walked.
std::vector<double> prove_on_traces(const PlannedRun& run, std::span<const TraceClaim> claims);

}  // namespace layercast::inline planner
