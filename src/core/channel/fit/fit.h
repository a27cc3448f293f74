// Finds `loss` and `burst_ms` that are safe to plan with in place of a measured trace.
//
// A plan must outlast a segment's worst losses, and a trace's mean burst says little about those:
// stray single losses hide the long fades. So the fit takes the shortest bursts under which a
// segment fares at least as badly as it does when phones replay the trace, with a margin.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/channel/loss_model.h"

namespace layercast::inline channel {

// The plans that the model must be safe for.
struct FitGoal {
  double segment_ms = 1000;
  double plan_for = 0.995;
  // The longest that they may have.
  double spread_ms = 0;
  // A layer that is protected for its whole group is planned for this share instead.
  double promise = 0.99;
  // Counts do not say when in its row a packet was lost, so their replay has a false rhythm.
  bool has_true_times = true;
};

// Of `packets` spread evenly over a segment, the most that `share` of all segments lose.
struct LossComparison {
  std::uint32_t packets = 0;
  double share = 0;
  double replay = 0;
  double model = 0;
};

struct TraceFit {
  // Above the trace's mean where no length of burst is bad enough at that mean, and by what the
  // replay's worst offset costs a small layer.
  double loss = 0;
  // 0 if the trace loses nothing or everything.
  double burst_ms = 0;

  // The trace's own runs of lost packets.
  double mean_outage_ms = 0;
  double longest_outage_ms = 0;

  std::vector<LossComparison> comparisons;
  // The ways in which the model is a poor likeness of the trace, in words.
  std::vector<std::string> disagreements;
};

// The model is safe for every spot, and the figures are the worst of any.
// The same trace and goal give the same fit on any machine.
TraceFit fit_trace(const TraceReplay& replay, const FitGoal& goal);

}  // namespace layercast::inline channel
