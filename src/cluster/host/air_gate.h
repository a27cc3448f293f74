// Holds the slots that the feed brings ahead of the air, and lets each into the ring at its air
// time. It touches no socket or clock.
//
// Each block has its own clock, which follows the upper bound on run time, forwards only. So the
// doubt comes out of the lead, and no block begins while it is over a quarter of that.
//
// A block is released in order, and what is released is final. A slot that is not there holds back
// the rest of its own block until the last is due, and is then missing for good.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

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
  // be sent before `time` is not the feed's, and is not measured.
  void begin_with(std::uint32_t segment, Duration time);

  // `at_most` is the upper bound on the time, if it is known.
  void hold(Bundle bundle, std::optional<Duration> at_most);

  bool may_begin_block(const RunClock& clock, Instant now) const {
    return clock.doubt(now) <= schedule_.lead() / 4;
  }

  // Returns how soon to call it again, unless the run's last slot is released.
  std::optional<Duration> release(const RunClock& clock, Instant now);

  // When run time was 0 by the block's clock, or by the host's if the block has not begun.
  Instant origin_of(std::uint32_t segment) const;

  // Of a segment that has no batch yet.
  bool is_released(std::uint32_t segment) const { return segment < unreleased_; }
  // Once it is.
  const RangeSet& missing_slots(std::uint32_t segment) const { return blocks_.at(segment).missing; }

  bool had_every_slot_in_time(std::uint32_t segment) const {
    return is_released(segment) && missing_slots(segment).empty() &&
           blocks_.at(segment).overdue.empty();
  }

  // Ends the oldest segment, and gives its batch what the feed brought. Returns the slots that came
  // after their air time, but before the block's end.
  RangeSet add_to(Batch& batch);

 private:
  struct Block {
    // By slot, until it is released. An idle slot's is empty.
    std::vector<std::optional<std::string>> packets;
    std::optional<Instant> origin;  // Once it has begun.
    std::uint32_t released = 0;
    RangeSet missing;
    RangeSet overdue;
    std::vector<PlanDigest> plans;
    Histogram delays;
    bool lagged = false;
  };

  void forget_before(std::uint32_t segment);
  Block& block_of(std::uint32_t segment);
  bool admit(const std::string& packet, BlockSlot slot, Block& block);
  Duration air_time(BlockSlot slot) const;
  Duration last_air_time(std::uint32_t segment) const;
  void release(std::uint32_t segment, Duration time);

  const RunSettings& settings_;
  const FeedSchedule& schedule_;
  RingWriter& ring_;
  Counter& foreign_packets_;
  Counter& late_slots_;
  std::map<std::uint32_t, Block> blocks_;
  Instant origin_;
  Duration began_at_ = Duration::min();
  // The first segment that has no batch yet, and the first that is not wholly released.
  std::uint32_t unsealed_ = 0;
  std::uint32_t unreleased_ = 0;
};

}  // namespace layercast::inline host
