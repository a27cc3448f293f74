// A proven bound for a short trace, from every offset at which a phone can begin its replay.
//
// An offset is a whole packet and a fraction. The fraction only matters where it moves some slot on
// to the next packet, so there are no more different ones than slots. They are taken in stretches,
// and a slot counts as lost if it is at either end of one. With a stretch for each, that is exact.
#pragma once

#include <optional>
#include <span>

#include "core/planner/probability/placed_layer.h"
#include "core/planner/sampling/trace_lanes.h"

namespace layercast::inline planner {

class TraceCover {
 public:
  // Nothing unless one trace is all that these layers lose packets to. It refers to them.
  static std::optional<TraceCover> of(const UsedSlots& slots, const PhoneModel& phone,
                                      std::span<const PlacedLayer> layers);

  std::size_t packets() const { return lanes_.packets(); }
  // With so many stretches the bound is exact.
  std::size_t fractions() const { return fractions_.size() - 1; }

  // That some layer fails. It takes a path for each stretch and packet.
  double failure_bound(std::size_t stretches) const;

 private:
  TraceCover(TraceLanes lanes, std::span<const PlacedLayer> layers);

  // The number of whole offsets that fail somewhere between the two fractions.
  double failing_offsets(TraceLanes::Place first, TraceLanes::Place last) const;

  TraceLanes lanes_;
  std::span<const PlacedLayer> layers_;
  std::vector<TraceLanes::Place> fractions_;  // Rising, from 0 to a whole packet.
};

}  // namespace layercast::inline planner
