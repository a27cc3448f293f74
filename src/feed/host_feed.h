// A host's end of the feed: it hears the run's settings, its time and its slots, and relays them.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/ranges.h"
#include "feed/known_run.h"
#include "feed/message.h"
#include "feed/relay.h"
#include "feed/run_clock.h"
#include "feed/uplink.h"
#include "node/role.h"
#include "scenario/run_settings.h"

namespace layercast {

// Never called from within a call to the feed.
struct FeedHandlers {
  // The cluster has a run, or a newer one. All that follows belongs to it.
  std::function<void(const RunSettings& settings)> run_began;
  // Once for each slot, in any order, and once more for each copy with other bytes. An idle
  // slot's packet is empty, and any other has the run's length.
  Relay::SlotArrived slot_arrived;
};

class HostFeed {
 public:
  HostFeed(const NodeContext& context, FeedHandlers handlers);

  // It knows the run, and has a link that will bring its slots.
  bool ready() const;

  // Nothing until the run time is learnt. After that it lasts, with or without links.
  std::optional<RunClock> clock() const { return run_.clock(); }

  // For slots whose deadline passed less than a minute ago. Isolation takes up to a second to
  // prove, so ask as late as possible.
  FeedEvidence evidence(const RangeSet& missing) const;

 private:
  void begin_run();
  void beat_after(Duration delay);

  Loop& loop_;
  FeedHandlers handlers_;
  KnownRun run_;
  std::deque<Relay> relays_;
  Subscription timer_;
};

}  // namespace layercast
