// When each slot of a run leaves the towers, when it is on air, and which slots travel together.
//
// The feed carries one segment's block after another, as if there were no spread. A spread only
// delays a block's slots, so each still leaves at least the lead before its air time, and a segment
// without a plan leaves a gap that holds up no other.
//
// It depends on the scenario alone, so both towers cut the same bundles and a copy is known by its
// first slot.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "cluster/feed/protocol/message.h"
#include "cluster/feed/timing.h"
#include "core/base/ranges.h"
#include "core/scenario/scenario.h"

namespace layercast::inline feed {

// All times are run times.
class FeedSchedule {
 public:
  explicit FeedSchedule(const Scenario& scenario);

  const Timeline& timeline() const { return timeline_; }
  // What the feed has to spare for faults.
  Duration lead() const { return kLead; }
  // How long before its place in the frame a slot is sent.
  Duration ahead() const { return kLead + timeline_.head_start(); }

  // One past the run's last slot.
  SlotNumber end() const { return first_slot_of(segments_); }
  SlotNumber first_slot_of(std::uint32_t segment) const {
    return SlotNumber{segment} * timeline_.slots();
  }
  std::uint32_t segment_of(SlotNumber slot) const { return slot / timeline_.slots(); }
  BlockSlot in_block(SlotNumber slot) const {
    return {segment_of(slot), static_cast<std::uint32_t>(slot % timeline_.slots())};
  }

  Duration send_time(SlotNumber slot) const { return timeline_.start_of_slot(slot) - ahead(); }
  Duration air_time(SlotNumber slot) const {
    return timeline_.start_of_slot(timeline_.run_slot(in_block(slot)));
  }

  // A block that is whole only later leaves its phones less than a frame's time.
  Duration needed_by(std::uint32_t segment) const {
    return timeline_.deadline(segment) - timeline_.frame_length();
  }

  // A node that has the slot by then can vouch for it: half the lead is left for the others to link
  // up again and fetch it.
  bool is_in_good_time(SlotNumber slot, Duration time) const {
    return time + kLead / 2 <= air_time(slot) && time <= needed_by(segment_of(slot));
  }

  // The first slot of the first bundle that is not due to be sent by then.
  SlotNumber next_to_send(Duration time) const;
  // The first segment whose block has not ended by then, or one past the last.
  std::uint32_t oldest_on_air(Duration time) const;
  // The segment whose frame it is: 0 before the run, and one past the last after it.
  std::uint32_t frame_at(Duration time) const;

  // The slots that travel with this one.
  Range bundle_of(SlotNumber slot) const;
  // Whether it is one of this run's bundles, and no packet is too long.
  bool fits(const Bundle& bundle) const;

  // How many slots surely fit in so many bytes. At least one.
  std::uint64_t slots_in(std::size_t bytes) const;
  // The most that a segment, or a second of air time if that is longer, can carry.
  std::size_t burst_bytes() const;

 private:
  Timeline timeline_;
  std::uint32_t segments_;
  std::size_t slot_bytes_;
  // Each bundle's first slot within a block, followed by the budget.
  std::vector<std::uint32_t> cuts_;
};

}  // namespace layercast::inline feed
