#include "feed/uplink.h"

#include <algorithm>

namespace layercast {

void Uplink::begin_run() {
  switcher_.begin_run();
  for (Candidate& candidate : roster_.candidates()) {
    candidate.session.heartbeat.held = {};
    candidate.session.front = 0;
  }
  known_aired_ = {};
  arrived_ = 0;
  isolated_ = {};
  spell_.reset();
}

void Uplink::heard(NodeId from, Heartbeat heartbeat, Instant now) {
  known_aired_.add(heartbeat.held);
  Candidate::Session& session = roster_.find(from)->session;
  session.heard_at = now;
  session.front = std::max(session.front, front_of(heartbeat.held));
  if (heartbeat.answered > session.heartbeat.answered) session.unheeded_since = now;
  session.heartbeat = std::move(heartbeat);
}

void Uplink::delivered(NodeId from, Range slots, Instant now) {
  known_aired_.add(slots);
  arrived_ = std::max(arrived_, slots.end);
  Candidate::Session& session = roster_.find(from)->session;
  session.heard_at = now;
  session.front = std::max(session.front, slots.end);
  session.unheeded_since = now;
  session.heartbeat.held.add(slots);
}

void Uplink::closed(NodeId from) { roster_.find(from)->session = {}; }

void Uplink::review(const AirPosition& air, Instant now) {
  roster_.assess(now);
  roster_.revise(now);
  note_contact(roster_.contact(now), air.recent);
  known_aired_.remove({0, air.forgotten});
  isolated_.remove({0, air.forgotten});
}

// Losing touch is noticed late, so a spell is dated back to the last slot that arrived. It counts
// only once it is proven, and then up to the moment when touch is regained.
void Uplink::note_contact(Contact contact, Range recent) {
  if (contact != Contact::kInTouch && !spell_) spell_ = Spell{std::max(arrived_, recent.begin)};
  if (contact == Contact::kCutOff) spell_->cut_off = true;
  if (spell_ && spell_->cut_off) isolated_.add(Range{spell_->first_slot, recent.end});
  if (contact == Contact::kInTouch) spell_.reset();
}

std::vector<NodeId> Uplink::links() const {
  std::vector<NodeId> ids;
  for (const Candidate& candidate : roster_.candidates()) ids.push_back(candidate.id);
  return ids;
}

std::vector<Order> Uplink::steer(Range wanted, const RangeSet& held, Instant now) {
  roster_.assess(now);
  return switcher_.steer(roster_.candidates(), RangeSet(wanted).without(held), now);
}

FeedEvidence Uplink::evidence(const RangeSet& missing) const {
  return {.known_aired = missing.shared_with(known_aired_),
          .isolated = !missing.empty() && missing.without(isolated_).empty()};
}

}  // namespace layercast
