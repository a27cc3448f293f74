// Proofs for the worst phone that replays a trace, at whichever offset it starts.
//
// A phone's frames begin a segment apart, so it keeps its offset within a segment through a whole
// pass of the trace. A pass is the trace's period, or all of it if it has none. An offset's failure
// is the mean over the frames of a pass, and the worst offset counts. A phone whose offset moves
// from one pass to the next does no worse than at the worst.
//
// Which frames a run shorter than the trace meets is luck, and the risk's business. So the mean
// over all offsets counts where the worst is no worse than chance explains. It is raised until the
// worst would cost a phone at most one more segment of the run.
//
// Where sizes vary, a phone also keeps which frame meets which segment. So every start is walked
// through the run's own sizes. The worst start counts if the run goes through a whole pass, or if
// the sizes fall on its frames worse than chance explains.
//
// Beside shared fades a proof is loose. Where the worst offset counts, a sample of every offset
// (faded_sweep.h) then takes its place if that is lower.
//
// All are of the layers that meet a trace. Where they meet several, the bounds are added up.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

bool meets_trace(const PhoneModel& phone, std::uint8_t mode);
// In any mode.
bool has_trace(const PhoneModel& phone);

// Over which of a trace's offsets a failure is taken.
enum class Offsets { kWorst, kMean };

struct TraceProof {
  // Of one more trace.
  void add(const TraceProof& other) {
    bound = std::min(bound + other.bound, 1.0);
    is_of_mean &= other.is_of_mean;
  }

  double bound = 0;
  // Whether it is the mean over all offsets that counts, so that a sample of that would do too.
  bool is_of_mean = true;
};

// Whether shared fades strike beside its traces. A proof is then loose, as it lets the two never
// lose the same packet.
bool has_shared_fades(const PhoneModel& phone);

// Without `tight`, a loose bound within `limit` will do.
TraceProof prove_on_traces(const UsedSlots& slots, const PhoneModel& phone,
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
std::vector<TraceProof> prove_on_traces(const PlannedRun& run, std::span<const TraceClaim> claims);

}  // namespace layercast::inline planner
