// Holds the slots that the feed brings ahead of the air, and publishes each block in the ring all
// at once. It touches no socket or clock.
//
// Each block has its own clock, which follows the upper bound on run time, forwards only. So the
// doubt comes out of the lead, and no block begins while it is over a quarter of that.
//
// A block is released once it is whole, and no earlier than its opening. One that is not whole
// waits until its end on air, and what it then lacks is missing for good.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/evidence/overdue_slots.h"
#include "cluster/feed/clock/run_clock.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/node/metrics.h"
#include "cluster/receiver/ring.h"
#include "core/scenario/run_settings.h"
#include "results/format/batch.h"

namespace layercast::inline host {

class AirGate {
 public:
  // Keeps references to all.
  AirGate(const RunSettings& settings, const FeedSchedule& schedule, RingWriter& ring,
          Metrics& metrics);

  // Forgets the earlier segments, which the host does not play. The delay of slots that were due to
  // be sent before `time` is not the feed's, and is not measured. Those that it already holds
  // count as having come then.
  void begin_with(std::uint32_t segment, Duration time);

  // `at_most` is the upper bound on the time, if it is known. Returns whether that made a block
  // whole.
  bool hold(Bundle bundle, std::optional<Duration> at_most);

  bool may_begin_block(const RunClock& clock, Instant now) const {
    return clock.doubt(now) <= schedule_.lead() / 4;
  }

  // Returns how soon to call it again, unless every block is released. Also call it after
  // hold() has returned true.
  std::optional<Duration> release(const RunClock& clock, Instant now);

  // When run time was 0 by the block's clock, or by the host's if the block has not begun.
  Instant origin_of(std::uint32_t segment) const;

  // Of a segment that has no batch yet.
  bool is_released(std::uint32_t segment) const {
    const auto block = blocks_.find(segment);
    return block != blocks_.end() && block->second.is_released;
  }
  // Once it is.
  const RangeSet& missing_slots(std::uint32_t segment) const { return blocks_.at(segment).missing; }
  // No block from this one on is released.
  std::uint32_t end_of_released() const;

  bool had_every_slot_in_time(std::uint32_t segment) const {
    return is_released(segment) && missing_slots(segment).empty() &&
           blocks_.at(segment).overdue.slots.empty();
  }

  // By how much the feed left its phones less than a frame's time.
  Duration time_lost(std::uint32_t segment) const;

  // Gives the batch of a released block what the feed brought.
  void describe(Batch& batch) const;
  // The same for the oldest segment, which it ends.
  OverdueSlots add_to(Batch& batch);

 private:
  struct Block {
    // By slot, until it is released. An idle slot's is empty.
    std::vector<std::optional<std::string>> packets;
    std::optional<Instant> origin;  // Once it has begun.
    std::uint32_t held = 0;
    bool is_released = false;
    RangeSet missing;
    OverdueSlots overdue;
    std::vector<PlanDigest> plans;
    Histogram delays;
    bool lagged = false;
  };

  void forget_before(std::uint32_t segment);
  Block& block_of(std::uint32_t segment);
  bool admit(const std::string& packet, BlockSlot slot, Block& block);
  Duration release(std::uint32_t segment, Duration time);

  const RunSettings& settings_;
  const FeedSchedule& schedule_;
  RingWriter& ring_;
  Counter& foreign_packets_;
  Counter& late_slots_;
  std::map<std::uint32_t, Block> blocks_;
  Instant origin_;
  Duration began_at_ = Duration::min();
  std::uint32_t unsealed_ = 0;  // The first segment that has no batch yet.
};

}  // namespace layercast::inline host
