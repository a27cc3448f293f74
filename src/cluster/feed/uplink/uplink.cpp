#include "cluster/feed/uplink/uplink.h"

#include <algorithm>

namespace layercast::inline feed {

void Uplink::begin_run() {
  selector_.begin_run();
  for (Candidate& candidate : candidates_.all()) {
    candidate.session.heartbeat.held = {};
    candidate.session.front = 0;
  }
}

void Uplink::heard(NodeId from, Heartbeat heartbeat, Instant now) {
  Candidate::Session& session = candidates_.find(from)->session;
  session.heard_at = now;
  session.front = std::max(session.front, front_of(heartbeat.held));
  if (session.heartbeat.answered < session.requests && heartbeat.answered == session.requests) {
    session.round_trip =
        std::min(session.round_trip.value_or(Duration::max()), now - session.asked_at);
  }
  session.heartbeat = std::move(heartbeat);
}

void Uplink::heard_bytes(NodeId from, Instant at) {
  std::optional<Instant>& heard_at = candidates_.find(from)->session.heard_at;
  if (heard_at) heard_at = std::max(*heard_at, at);
}

void Uplink::delivered(NodeId from, Range slots, Instant now) {
  Candidate::Session& session = candidates_.find(from)->session;
  session.heard_at = now;
  session.front = std::max(session.front, slots.end);
  session.heartbeat.held.add(slots);
}

void Uplink::closed(NodeId from) { candidates_.find(from)->session = {}; }

void Uplink::review(Instant now) {
  candidates_.assess(now);
  candidates_.revise(now);
}

std::vector<NodeId> Uplink::links() const {
  std::vector<NodeId> ids;
  for (const Candidate& candidate : candidates_.all()) ids.push_back(candidate.id);
  return ids;
}

std::vector<NodeId> Uplink::stale_links(Instant now) const {
  std::vector<NodeId> ids;
  for (const Candidate& candidate : candidates_.all()) {
    if (candidates_.is_adrift() && candidate.session.heard_at && !candidate.alive(now)) {
      ids.push_back(candidate.id);
    }
  }
  return ids;
}

std::vector<Order> Uplink::steer(const Needs& needs, Instant now) {
  candidates_.assess(now);
  return selector_.steer(candidates_.all(), needs, now);
}

}  // namespace layercast::inline feed
