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
// Under planned events, every start is walked through just their segments, and none is luck.
//
// Beside shared fades a proof is loose, as it lets the two never lose the same packet. Where the
// worst offset counts, a sample of every offset (faded_sweep.h) takes its place if that is lower.
//
// All are of the layers that meet a trace. Where they meet several, the bounds are added up.
#pragma once

#include <algorithm>

#include "core/planner/evaluation/cases.h"

namespace layercast::inline planner {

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

// Without `tight`, a loose bound within `limit` will do.
TraceProof prove_on_traces(const Cases& cases, const PhoneModel& phone, Offsets offsets,
                           double limit, bool tight);

// Some segments of a run, with their own plans and further losses.
struct PartOnTrace {
  Cases cases;
  PhoneModel phone;
  // Of the phone's outcomes.
  double share = 0;
};

// For a phone that keeps one start through all parts. It is 1 unless it replays the same traces in
// each, in every mode.
double prove_over_parts(std::span<const PartOnTrace> parts, double limit);

}  // namespace layercast::inline planner
