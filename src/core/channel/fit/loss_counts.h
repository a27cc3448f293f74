// How many of the packets that are spread evenly over a window of time are lost.
#pragma once

#include <cstdint>
#include <vector>

#include "core/channel/loss_model.h"

namespace layercast::inline channel {

struct Window {
  std::uint32_t packets = 0;
  double ms = 0;
};

class LossCounts {
 public:
  // Over windows at every place in the trace's loop.
  LossCounts(const LossTrace& trace, double interval_ms, Window window);
  // Exact, for the worst phone. Without a length of burst, losses are independent.
  LossCounts(const TimedBursts& model, Window window);

  // The most that this share of all windows lose.
  double quantile(double share) const;
  // The share of all windows that lose more.
  double share_above(std::uint32_t count) const;
  double variance() const;

 private:
  std::vector<double> chances_;  // Of each count.
};

// A phone's windows begin a segment apart. For each count, the share of them that lose more, at the
// worst of some offsets in a segment. The trace must hold a segment.
std::vector<double> worst_shares_above(const LossTrace& trace, double interval_ms, Window window,
                                       double segment_ms);

// That of LossCounts(model, window), in time linear in the packets.
double variance_of_losses(const TimedBursts& model, Window window);

}  // namespace layercast::inline channel
