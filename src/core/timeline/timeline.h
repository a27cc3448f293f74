// When each slot of a run is on air, and whose it is.
//
// A frame is the B slots of one `segment_ms`. A segment's block is the B slots that it owns. They
// begin with its frame and may run on for Z more slots, in turn with those of later segments:
//
//   slots of a frame:   [0, E)    [E, Z - E)              [Z - E, Z)   [Z, B)
//   belong to:          current   current and previous    previous     current
//
// So a block has a thin head, a full middle and a thin tail, and an edge of E slots to itself at
// each end. Where Z exceeds B, all the segments whose span covers a slot take turns at it. Every
// frame is dealt alike, so each block has exactly B slots and no slot has two owners.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/duration.h"
#include "core/timeline/frame_timing.h"
#include "core/timeline/segment_times.h"

namespace layercast::inline timeline {

// How far a block runs on after its frame.
struct Spread {
  std::uint32_t ms = 0;
  // E, in percent of Z or of a frame, whichever is less. At most kMaxEdgePercent.
  std::uint32_t edge_percent = 0;

  auto operator<=>(const Spread&) const = default;
};

inline constexpr std::uint32_t kMaxEdgePercent = 50;

inline constexpr std::uint32_t kMaxSpreadSegments = 100;

// After a segment's frame. The rest of the deadline is for decoding.
constexpr std::uint32_t time_to_send_ms(std::uint32_t deadline_ms) {
  constexpr std::uint32_t kLeastMarginMs = 50;
  return deadline_ms - std::min(kLeastMarginMs, (deadline_ms + 3) / 4);
}

// The most that a scenario may set, on a link that holds packets for up to `delay_ms`.
constexpr std::uint32_t longest_spread_ms(std::uint32_t deadline_ms, std::uint32_t segment_ms,
                                          std::uint32_t delay_ms = 0) {
  return std::min(std::max(time_to_send_ms(deadline_ms), delay_ms) - delay_ms,
                  kMaxSpreadSegments * segment_ms);
}

// A slot by its owner. A block's slots are numbered from 0, in the order of time.
struct BlockSlot {
  std::uint32_t segment = 0;
  std::uint32_t slot = 0;

  bool operator==(const BlockSlot&) const = default;
};

// Run slots are numbered from the start of frame 0.
class Timeline : public SegmentTimes {
 public:
  Timeline(const FrameTiming& frame, Spread spread, std::uint32_t deadline_ms,
           Duration extra_head_start = {});

  const FrameTiming& frame() const { return frame_; }
  // Of a frame, and of a block.
  std::uint32_t slots() const { return frame_.slots; }

  // For each slot of a block, how many slots after the first of its segment's frame it comes.
  std::span<const std::uint64_t> offsets() const { return offsets_; }
  // From the first slot of a block to its last, both included.
  std::uint64_t span_slots() const { return offsets_.back() + 1; }
  // When the slot at that offset starts, from the start of the segment's frame.
  double offset_ms(std::uint64_t offset) const;
  double block_slot_ms(std::uint32_t slot) const { return offset_ms(offsets_[slot]); }

  std::uint64_t run_slot(BlockSlot slot) const;
  // Nothing for a slot of the first frames that would belong to a segment before the run.
  std::optional<BlockSlot> owner(std::uint64_t run_slot) const;
  Duration start_of_slot(std::uint64_t run_slot) const;

 private:
  FrameTiming frame_;
  std::vector<std::uint64_t> offsets_;
  std::vector<std::uint32_t> block_slots_;  // For each slot of a frame.
};

}  // namespace layercast::inline timeline
