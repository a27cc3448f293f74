// What a host knows of one node that it could read from.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/feed/protocol/message.h"
#include "cluster/feed/timing.h"
#include "cluster/feed/uplink/tree.h"
#include "core/base/ranges.h"

namespace layercast::inline feed {

struct Candidate {
  // All of it is forgotten when the link closes.
  struct Session {
    std::optional<Instant> heard_at;
    Heartbeat heartbeat;  // The last one, with the bundles since added to `held`.
    // One past the highest slot that it has held. It stays when old slots are forgotten.
    SlotNumber front = 0;
    bool streaming = false;
    std::uint64_t requests = 0;
    // What the last request fetched, and when.
    RangeSet fetching;
    Instant asked_at;
    // Of its quickest answer, since the others may have waited in a queue.
    std::optional<Duration> round_trip;
  };

  NodeId id;
  bool regular = false;  // Otherwise it stands in for one that is lost.
  Session session;

  // It is known to have a way to the towers that does not lead through this host.
  bool useful = false;
  // When `useful` last changed.
  Instant since;
  // When it was last seen to be of no use, or behind the others.
  Instant faltered_at;
  // When its machine last answered a dial.
  Instant answered_at = Instant::min();

  bool alive(Instant now) const { return session.heard_at && now - *session.heard_at <= kSilence; }
  bool owes_answer() const { return session.heartbeat.answered < session.requests; }
};

}  // namespace layercast::inline feed
