// One layer's chance of failure, from how many of its packets a trace lets through.
//
// With no other losses that is the odds of its rank. Independent losses are followed exactly.
// Shared fades get the lower of two bounds. They spare what the trace has already lost, or the
// packets that it leaves lie as close together as any two of the layer do.
#pragma once

#include <cmath>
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
    if (by_packets_.empty()) return rank_->failure(needed_ - sources, rows);
    const double known = by_packets_[sources + rows];
    return known >= 0 ? known : failure_under_fades(sources + rows);
  }

  // A bound, if the trace takes at most so many of its packets, of whichever kind.
  double failure_without(std::int32_t taken) const;

 private:
  double failure_under_fades(std::uint32_t packets) const;
  double failure_if_close(std::uint32_t packets) const;

  std::int32_t needed_;
  std::int32_t sources_;
  std::int32_t rows_;
  bool is_sparse_;
  RankOdds* rank_;
  bool shares_fades_;
  // Empty for random rows where the trace is the only loss.
  // Under shared fades, each is negative until it is asked for.
  mutable std::vector<double> by_packets_;
  // These are only for shared fades.
  PhoneChannel fades_;
  double least_gap_ms_ = HUGE_VAL;
  std::vector<double> unfaded_;
  std::vector<double> if_sparing_;
};

}  // namespace layercast::inline planner
