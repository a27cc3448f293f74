#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/duration.h"
#include "core/base/ranges.h"

namespace layercast::inline timeline {

// The part of a Timeline that needs no slots, and so costs nothing to make. Run time is 0 when
// frame 0 begins.
//
//   frame_start        frame_start of the next       block_end      deadline
//        |--------- its frame ---------|---- the spread ----|-- margin --|
class SegmentTimes {
 public:
  constexpr SegmentTimes(Duration frame, Duration spread, Duration deadline,
                         Duration extra_head_start = {})
      : frame_(frame), spread_(spread), deadline_(deadline), extra_head_start_(extra_head_start) {}

  constexpr Duration frame_length() const { return frame_; }
  // From the end of a segment's frame to its deadline.
  constexpr Duration time_allowed() const { return deadline_; }
  // From the end of a block to its deadline.
  constexpr Duration margin() const { return deadline_ - spread_; }

  constexpr Duration frame_start(std::uint32_t frame) const { return frame_ * frame; }
  // No packet of the segment is on air after this.
  constexpr Duration block_end(std::uint32_t segment) const {
    return frame_start(segment + 1) + spread_;
  }
  constexpr Duration deadline(std::uint32_t segment) const {
    return frame_start(segment + 1) + deadline_;
  }

  // Simulated phones share cores, so a rehearsal gives them a whole frame's time in which to take
  // turns. They may have the block from its opening: its frame's end, less any head start.
  // This is the part of that for which the feed runs further ahead.
  constexpr Duration head_start() const {
    return frame_ > deadline_ ? frame_ - deadline_ : Duration::zero();
  }
  constexpr Duration opening(std::uint32_t segment) const {
    return frame_start(segment + 1) - head_start() - extra_head_start_;
  }
  // From when hosts and receivers deal with the segment.
  constexpr Duration block_begin(std::uint32_t segment) const {
    return std::min(frame_start(segment), opening(segment));
  }

  // The segments that may have a packet on air from `from` up to `to`, which are not negative.
  constexpr Range segments_on_air(Duration from, Duration to) const {
    const std::uint64_t first = from > spread_ ? (from - spread_) / frame_ : 0;
    return {first, static_cast<std::uint64_t>((to + frame_ - Duration(1)) / frame_)};
  }

 private:
  Duration frame_;
  Duration spread_;
  Duration deadline_;
  Duration extra_head_start_;
};

}  // namespace layercast::inline timeline
