// When each slot of a run is on air, and which slots travel together. It depends on the scenario
// alone, so both towers cut the same bundles and a copy is known by its first slot.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "cluster/feed/protocol/message.h"
#include "core/base/ranges.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline feed {

// A bundle holds the slots that start within one such period of one segment.
inline constexpr Duration kBundlePeriod = std::chrono::milliseconds(20);

// All times are run times.
class FeedSchedule {
 public:
  explicit FeedSchedule(const Scenario& scenario);

  // One past the run's last slot.
  SlotNumber end() const { return first_slot_of(segments_); }
  SlotNumber first_slot_of(std::uint32_t segment) const { return segment * starts_.size(); }
  std::uint32_t segment_of(SlotNumber slot) const { return slot / starts_.size(); }
  Duration start_of(SlotNumber slot) const;

  // The first slot that has not started by then.
  SlotNumber next_slot(Duration time) const;
  // The first slot whose deadline has not passed by then.
  SlotNumber oldest_useful(Duration time) const;
  // The segment whose air time it is: 0 before the run, and one past the last after it.
  std::uint32_t segment_at(Duration time) const;

  // The slots that travel with this one.
  Range bundle_of(SlotNumber slot) const;
  // Whether it is one of this run's bundles, with packets of the right length.
  bool fits(const Bundle& bundle) const;

  // The most that a segment, or a second of air time if that is longer, can carry.
  std::size_t burst_bytes() const;

 private:
  std::uint32_t segments_;
  Duration segment_length_;
  Duration deadline_;
  std::size_t packet_size_;
  // Within a segment: each slot's start, and each bundle's first slot followed by the budget.
  std::vector<Duration> starts_;
  std::vector<std::uint32_t> cuts_;
};

}  // namespace layercast::inline feed
