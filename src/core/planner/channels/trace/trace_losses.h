// A trace as 64 phones replay it at once, from offsets at even steps around its loop. A slot then
// costs one load for them all.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "core/planner/channels/loss_kind.h"

namespace layercast::inline planner {

class TraceLosses : public LossKind {
 public:
  static void describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel);
  static bool strikes(const PhoneModel& phone, std::uint8_t mode) {
    return meets_trace(phone, mode);
  }

  TraceLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);
  void draw(BatchKeys& keys, PathBatch& batch) override;

 private:
  struct Replay {
    double interval_ms = 0;
    // Each lane is so many packets ahead of the one before.
    std::size_t stride = 0;
    // For each packet of the trace, its fate and those of 63 others around the loop.
    std::shared_ptr<const std::vector<std::uint64_t>> lost;
    // Of the slots in the loop, in 2^-32 of a packet.
    std::vector<std::uint64_t> places;
  };

  std::array<std::shared_ptr<const Replay>, kLaneWords> replays_;
};

}  // namespace layercast::inline planner
