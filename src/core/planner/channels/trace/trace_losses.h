// A trace as 64 phones replay it at once, from offsets at even steps around its loop. A slot then
// costs one load for them all.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>
#include "core/planner/channels/loss_kind.h"

namespace layercast::inline planner {

class TraceLanes {
 public:
  // A place in the loop, in packets, as a fixed-point number.
  using Place = std::uint64_t;
  static constexpr Place kOnePacket = Place{1} << 32;

  TraceLanes(const std::shared_ptr<const LossTrace>& trace, double interval_ms,
             const UsedSlots& slots);

  std::size_t packets() const { return lost_->size(); }
  double interval_ms() const { return interval_ms_; }
  // Each lane is so many packets ahead of the one before.
  std::size_t stride() const { return stride_; }
  Place place_at(double share) const;

  // Clears the slots that are lost in one word of `heard`, whose first lane begins at `start`.
  void replay(Place start, std::span<Lanes> heard, std::size_t word) const;

 private:
  double interval_ms_;
  std::size_t stride_;
  // For each packet of the trace, its fate and those of 63 others around the loop.
  std::shared_ptr<const std::vector<std::uint64_t>> lost_;
  std::vector<Place> places_;
};

class TraceLosses : public LossKind {
 public:
  static void describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel);
  static bool strikes(const PhoneModel& phone, std::uint8_t mode) {
    return meets_trace(phone, mode);
  }

  TraceLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);
  void draw(BatchKeys& keys, PathBatch& batch) override;

 private:
  std::array<std::shared_ptr<const TraceLanes>, kLaneWords> traces_;
};

}  // namespace layercast::inline planner
