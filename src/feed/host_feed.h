// A host's end of the feed: it hears the run's settings, its time and its slots, and relays them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/ranges.h"
#include "feed/run_clock.h"
#include "node/role.h"
#include "scenario/run_settings.h"

namespace layercast {

// Slots are numbered through the whole run here: segment * budget + slot.
using SlotNumber = std::uint64_t;

struct FeedHandlers {
  // The cluster has a run, or a newer one. All that follows belongs to it.
  std::function<void(const RunSettings& settings)> run_began;
  // Once for each slot, in any order, and once more for each copy with other bytes. An idle
  // slot's packet is empty.
  std::function<void(SlotNumber slot, ByteView packet)> slot_arrived;
};

// Why slots are missing.
struct FeedEvidence {
  // Those that a tower or relay within reach said it held.
  RangeSet known_aired;
  // The host could reach neither a tower nor a relay that held them.
  bool isolated = false;
};

class HostFeed {
 public:
  HostFeed(const NodeContext& context, FeedHandlers handlers);
  ~HostFeed();

  // It knows the run, and has a link that will bring its slots.
  bool ready() const;

  // Nothing until the run time is learnt. After that it lasts, with or without links.
  std::optional<RunClock> clock() const;

  // For slots of the last few segments.
  FeedEvidence evidence(const RangeSet& missing) const;
};

}  // namespace layercast
