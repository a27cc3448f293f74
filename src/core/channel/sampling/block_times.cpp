#include "core/channel/sampling/block_times.h"

namespace layercast::inline channel {

BlockTimes::BlockTimes(const Timeline& timeline)
    : buckets_per_ms_(2.0 * timeline.slots() / timeline.offset_ms(timeline.span_slots())) {
  starts_.reserve(timeline.slots());
  firsts_.reserve(2 * timeline.slots() + 2);
  for (std::uint32_t slot = 0; slot < timeline.slots(); ++slot) {
    starts_.push_back(timeline.block_slot_ms(slot));
    firsts_.resize(bucket_of(starts_.back()) + 1, slot);
  }
  firsts_.push_back(slots());
}

}  // namespace layercast::inline channel
