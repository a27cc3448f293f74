#include "cluster/feed/uplink/uplink.h"

#include <algorithm>

namespace layercast::inline feed {

void Uplink::begin_run() {
  selector_.begin_run();
  for (Candidate& candidate : candidates_.candidates()) {
    candidate.session.heartbeat.held = {};
    candidate.session.front = 0;
  }
  known_aired_ = {};
  log_ = {};
}

void Uplink::heard(NodeId from, Heartbeat heartbeat, Instant now) {
  known_aired_.add(heartbeat.held);
  Candidate::Session& session = candidates_.find(from)->session;
  session.heard_at = now;
  session.front = std::max(session.front, front_of(heartbeat.held));
  if (heartbeat.answered > session.heartbeat.answered) {
    session.unheeded_since = now;
    log_.got_answer();
  }
  session.heartbeat = std::move(heartbeat);
}

void Uplink::delivered(NodeId from, Range slots, Instant now) {
  known_aired_.add(slots);
  log_.slots_arrived(slots);
  Candidate::Session& session = candidates_.find(from)->session;
  session.heard_at = now;
  session.front = std::max(session.front, slots.end);
  session.unheeded_since = now;
  session.heartbeat.held.add(slots);
}

void Uplink::closed(NodeId from) { candidates_.find(from)->session = {}; }

void Uplink::review(const AirPosition& air, Instant now) {
  candidates_.assess(now);
  candidates_.revise(now);
  log_.note(candidates_.contact(now), candidates_.keeps_trying_towers(now), air);
  known_aired_.remove({0, air.forgotten});
}

std::vector<NodeId> Uplink::links() const {
  std::vector<NodeId> ids;
  for (const Candidate& candidate : candidates_.candidates()) ids.push_back(candidate.id);
  return ids;
}

std::vector<Order> Uplink::steer(Range wanted, const RangeSet& held, Instant now) {
  candidates_.assess(now);
  std::vector<Order> orders =
      selector_.steer(candidates_.candidates(), RangeSet(wanted).without(held), now);
  for (const Order& order : orders) log_.asked_for(order.request.fetch);
  return orders;
}

FeedEvidence Uplink::evidence(const RangeSet& missing) const {
  return {.known_aired = missing.shared_with(known_aired_),
          .isolated = log_.proves_cut(missing),
          .undecided = log_.may_prove_cut(missing)};
}

}  // namespace layercast::inline feed
