// A bound on some layers' failure at every offset at which their block can begin in a trace.
//
// An offset is a whole packet and a fraction. The fraction only matters where it moves some slot on
// to the next packet, one slot at a time. Three ever finer looks each leave less in doubt:
//
//   1. A block that meets few losses survives them even if they fall where its slots are densest.
//   2. One pass over the slots gives the fewest packets that any fraction leaves a layer, for many
//      whole packets side by side.
//   3. What is still in doubt is followed through every fraction.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/channels/trace/thinned_odds.h"

namespace layercast::inline planner {

// In a trace's packets, as a fixed-point number.
using TracePlace = std::uint64_t;
inline constexpr TracePlace kTracePacket = TracePlace{1} << 32;
// Places nearer than this differ only by rounding.
inline constexpr TracePlace kTraceRounding = 8;

// A trace as the sweep reads it. It refers to the trace.
struct TraceLoop {
  TraceLoop(const LossTrace& its_trace, double its_interval_ms);

  bool is_met_by(const PhoneChannel& channel) const {
    return channel.trace.get() == trace && channel.trace_interval_ms == interval_ms;
  }

  // In so many packets in a row, for the worst of the `starts` from `first` on.
  std::size_t most_lost(std::size_t first, std::size_t starts, std::size_t packets) const;

  const LossTrace* trace;
  double interval_ms;
  // The least shift that leaves the trace as it is, if it fits twice, and else the trace's length.
  std::size_t period;
  // One period if the trace loops without a seam, and else all of it.
  std::span<const std::uint8_t> lost;
  // What a slot gains by moving from each packet to the next, twice round the loop.
  std::vector<std::int8_t> gains;
  // The losses before each packet, twice round the loop.
  std::vector<std::uint32_t> lost_before;
};

// From `begin` up to `end`, no offset fails more often than this.
struct FailingOffsets {
  TracePlace begin = 0;
  TracePlace end = 0;
  double failure = 0;
};

// For one thread. It refers to the loop.
class TraceSweep {
 public:
  // Of the layers that meet the loop. Failures far below `limit` are only bounded.
  TraceSweep(const UsedSlots& slots, const PhoneModel& phone, std::span<const PlacedLayer> layers,
             const TraceLoop& loop, double limit);

  // Bounds on the failure at any offset, and at those that failing() leaves out.
  double most() const { return most_; }
  double neglected() const { return neglected_; }

  // Rising. It follows the most doubtful packets, for about `work` slots in all, and judges each of
  // the others by its worst fraction.
  std::vector<FailingOffsets> failing(std::size_t work) const;

 private:
  static constexpr std::size_t kAtOnce = 64;
  using Counts = std::array<std::int32_t, kAtOnce>;

  struct Slot {
    TracePlace moves_at = 0;  // The fraction from which it meets the next packet.
    std::uint32_t ahead = 0;  // Whole packets, from the start of the frame.
    std::uint32_t kind = 0;   // Two for each layer: its source packets, and its rows.
  };

  // A whole packet, with a bound on its failure at any fraction.
  struct Doubt {
    std::size_t packet = 0;
    double bound = 0;
  };

  friend TraceLoop;

  std::vector<std::int32_t> heard_at(std::size_t packet) const;
  double failure(std::span<const std::int32_t> heard) const;
  void sort_slots(const UsedSlots& slots, std::span<const PlacedLayer* const> layers);
  void find_doubts(std::span<const std::size_t> begins, double negligible);
  std::int32_t add_up(std::span<const std::uint32_t> aheads, std::size_t begin, std::int32_t& heard,
                      Counts& fewest) const;
  void follow(std::size_t packet, std::vector<FailingOffsets>& found) const;

  const TraceLoop* loop_;
  std::vector<ThinnedOdds> layers_;
  std::vector<Slot> slots_;                        // By rising `moves_at`.
  std::vector<std::vector<std::uint32_t>> kinds_;  // Their `ahead`, in that order.
  std::vector<Doubt> doubts_;
  double most_ = 0;
  double neglected_ = 0;
};

}  // namespace layercast::inline planner
