#include "cluster/tower/send_log.h"

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {

void SendLog::sent(Range slots, Duration at_most, Instant now) {
  if (schedule_.is_in_good_time(slots.begin, at_most)) unconfirmed_.push_back({slots, now});
}

void SendLog::note_contact(Instant heard_at, Instant now) {
  const bool unbroken = heard_at - heard_at_ < kShortestCut;
  heard_at_ = std::max(heard_at_, heard_at);
  const Instant settled = now - heard_at_ < kShortestCut ? heard_at_ : now;
  for (; !unconfirmed_.empty() && unconfirmed_.front().at <= settled; unconfirmed_.pop_front()) {
    const Sending& sending = unconfirmed_.front();
    if (unbroken && sending.at <= heard_at_) vouched_.add(sending.slots);
  }
}

std::optional<SendRecord> SendLog::take_record(SlotNumber next_slot) {
  if (vouched_.empty()) return std::nullopt;
  const std::uint32_t segment = schedule_.segment_of(vouched_.ranges().front().begin);
  const Range block{schedule_.first_slot_of(segment), schedule_.first_slot_of(segment + 1)};
  const SlotNumber unsettled = unconfirmed_.empty() ? next_slot : unconfirmed_.front().slots.begin;
  if (unsettled < block.end) return std::nullopt;

  SendRecord record{.segment = segment};
  const RangeSet slots = vouched_.shared_with(RangeSet(block));
  for (const Range range : slots.ranges()) {
    record.slots.add({range.begin - block.begin, range.end - block.begin});
  }
  vouched_.remove(block);
  return record;
}

}  // namespace layercast::inline tower
