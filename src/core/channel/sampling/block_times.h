#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/timeline/timeline.h"

namespace layercast::inline channel {

// When each slot of a block starts, and the other way round without a search. Times are in
// milliseconds from the start of the segment's frame.
class BlockTimes {
 public:
  explicit BlockTimes(const Timeline& timeline);

  std::uint32_t slots() const { return static_cast<std::uint32_t>(starts_.size()); }
  std::span<const double> starts() const { return starts_; }
  double last() const { return starts_.back(); }

  // The first slot that starts at or after this time, or slots() if none does.
  std::uint32_t first_from(double ms) const {
    if (ms > last()) return slots();
    const std::size_t bucket = bucket_of(std::max(ms, 0.0));
    const std::uint32_t first = firsts_[bucket];
    if (firsts_[bucket + 1] <= first + 1) return first + (starts_[first] < ms);
    return static_cast<std::uint32_t>(
        std::lower_bound(starts_.begin() + first, starts_.begin() + firsts_[bucket + 1], ms) -
        starts_.begin());
  }

 private:
  std::size_t bucket_of(double ms) const { return static_cast<std::int64_t>(ms * buckets_per_ms_); }

  std::vector<double> starts_;
  // The span is cut into equal buckets, so short that they seldom hold more than one slot.
  // This is the first slot in each or after it.
  std::vector<std::uint32_t> firsts_;
  double buckets_per_ms_ = 0;
};

}  // namespace layercast::inline channel
