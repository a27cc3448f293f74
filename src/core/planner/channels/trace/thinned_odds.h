// One layer's chance of failure, from how many of its packets a trace lets through.
//
// With no other losses that is the odds of its rank. Independent losses are followed exactly.
// Shared fades are taken to spare what the trace has already lost, which can only be too high.
#pragma once

#include <cstdint>
#include <vector>

#include "core/coding/codes/rank_odds.h"
#include "core/planner/channels/phone_channel.h"
#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

// A bound on the layer's failure, by how many of its packets meet nothing but this loss. It falls.
std::vector<double> failures_by_packets(const PlacedLayer& layer, double independent_loss);

// For one thread.
class ThinnedOdds {
 public:
  ThinnedOdds(const UsedSlots& slots, const PhoneChannel& channel, const PlacedLayer& layer);

  // Whether other layers may fail with it, for any reason but the trace.
  bool shares_fades() const { return shares_fades_; }

  // A bound, if at least so many of its source packets and of its rows get through.
  double failure(std::int32_t sources, std::int32_t rows) const {
    if (!by_packets_.empty()) return by_packets_[sources + rows];
    return rank_->failure(needed_ - sources, rows);
  }

  // A bound, if the trace takes at most so many of its packets, of whichever kind.
  double failure_without(std::int32_t taken) const;

 private:
  std::int32_t needed_;
  std::int32_t sources_;
  std::int32_t rows_;
  bool is_sparse_;
  RankOdds* rank_;
  bool shares_fades_;
  // Empty for random rows where the trace is the only loss.
  std::vector<double> by_packets_;
};

}  // namespace layercast::inline planner
