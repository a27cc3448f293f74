// A sample of some layers' failure at every offset in a trace, where shared fades strike as well.
//
// The proof of trace_sweep.h must let the two never lose the same packet, and adds up the layers'
// failures. Here the block slides along the trace under sampled fades, and a path fails if any
// layer does. Offsets are taken in cells, and a slot that meets a loss anywhere in a cell is lost.
//
// Offsets a frame apart meet different paths, all of one weight. So a sum over a phone's frames is
// a count of independent failures, and its margin follows from that count alone.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/channels/loss_kind.h"
#include "core/planner/channels/trace/trace_sweep.h"

namespace layercast::inline planner {

// It refers to the slots, the phone and the loop.
class FadedSweep {
 public:
  // With enough paths to tell a failure from `limit`.
  FadedSweep(const UsedSlots& slots, const PhoneModel& phone, const TraceLoop& loop, double limit,
             std::uint64_t key);

  // Not for too small a limit, too long a trace, or a run of too many sizes.
  bool is_affordable() const;

  // Of the layers that meet the loop. Rising, and each is only right on average.
  std::vector<FailingOffsets> failing(std::span<const PlacedLayer> layers) const;

  // Bounds on a mean of those: over a pass, and over so many segments in so many stretches.
  double bound_in_pass(double failure) const;
  double bound_in_run(double failure, std::uint32_t segments, std::size_t stretches = 1) const;

 private:
  // The first cell of a loss, or the first after it.
  struct Edge {
    std::size_t cell = 0;
    bool is_loss = false;
  };

  class Slide;

  double cells_in(double ms) const { return ms / loop_->interval_ms * in_packet_; }
  bool is_lost(std::size_t cell) const;
  std::size_t cells() const { return loop_->lost.size() * in_packet_; }
  std::size_t pass() const { return loop_->period * in_packet_; }
  // Between the first pass and this cell, each offset is like that of a pass before.
  std::size_t seam() const;

  const UsedSlots* slots_;
  const PhoneModel* phone_;
  const TraceLoop* loop_;
  std::uint64_t key_;
  // In cells: a packet, a block, and a stretch of offsets that meet the same paths.
  std::size_t in_packet_;
  std::size_t span_;
  std::size_t stretch_;
  // The frames in a pass, and the batches that each meets.
  double frames_;
  double batches_;
  std::vector<Edge> edges_;
};

}  // namespace layercast::inline planner
