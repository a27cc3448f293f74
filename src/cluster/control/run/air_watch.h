// Tells from the towers' own word when segments go off air, and why. It touches no socket or clock.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/control/status/status.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline control {

class AirWatch {
 public:
  explicit AirWatch(const RunSettings& settings)
      : run_(settings.id), schedule_(settings.scenario) {}

  // Call it at every beat, with the run time. Returns what is news to the user. Gaps that are less
  // than the feed's lead apart are told as one.
  std::vector<std::string> look(std::span<const NodeState> nodes, Duration time);

 private:
  std::string explain(std::span<const NodeState> nodes, SlotNumber slot) const;

  RunId run_;
  FeedSchedule schedule_;
  RangeSet sent_;        // By any tower.
  SlotNumber next_ = 0;  // All slots before it are judged.
  // While it is off air, the last segment that lacks a slot.
  std::optional<std::uint32_t> last_struck_;
};

}  // namespace layercast::inline control
