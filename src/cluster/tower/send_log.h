// Which slots a tower can vouch for. It may go on sending into a dead network, so a slot counts
// only if it left in good time, and the tower heard a store member or a collector shortly before
// and after it. A tower that is cut off thus excuses nobody. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "cluster/feed/protocol/feed_schedule.h"
#include "results/format/batch.h"

namespace layercast::inline tower {

class SendLog {
 public:
  // Keeps a reference to the schedule.
  explicit SendLog(const FeedSchedule& schedule) : schedule_(schedule) {}

  // Bundles come in order. `at_most` is the upper bound on the run time.
  void sent(Range slots, Duration at_most, Instant now);

  // `heard_at` is when a store member or a collector was last heard. Call it at every beat.
  void note_contact(Instant heard_at, Instant now);

  // The record of the oldest segment that is settled, given that no slot below `next_slot` is still
  // to be sent. A segment with nothing to vouch for has none.
  std::optional<SendRecord> take_record(SlotNumber next_slot);

 private:
  struct Sending {
    Range slots;
    Instant at;
  };

  const FeedSchedule& schedule_;
  Instant heard_at_;
  std::deque<Sending> unconfirmed_;
  RangeSet vouched_;
};

}  // namespace layercast::inline tower
