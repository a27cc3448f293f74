#include "core/channel/sampling/block_times.h"

namespace layercast::inline channel {

BlockTimes::BlockTimes(const Timeline& timeline) {
  // A few more buckets than the span has slots keep rounding from putting two in one.
  const std::uint64_t buckets =
      std::min<std::uint64_t>(timeline.span_slots() * 33 / 32, 2ULL * timeline.slots());
  buckets_per_ms_ = static_cast<double>(buckets) / timeline.offset_ms(timeline.span_slots());
  starts_.reserve(timeline.slots());
  firsts_.reserve(buckets + 2);
  for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
    starts_.push_back(timeline.block_slot_ms(slot));
    firsts_.resize(bucket_of(starts_.back()) + 1, slot);
  }
  firsts_.push_back(slots());
}

}  // namespace layercast::inline channel
