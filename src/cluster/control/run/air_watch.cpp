#include "cluster/control/run/air_watch.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline control {
namespace {

// For a tower to give a slot up, and for its word to arrive.
constexpr Duration kDelayOfNews = 2 * kSilence;

}  // namespace

std::vector<std::string> AirWatch::look(std::span<const NodeState> nodes, Duration time) {
  for (const NodeState& state : nodes) {
    if (state.status.run == run_) sent_.add(state.status.airing.sent);
  }
  std::vector<std::string> news;
  // With a spread, a block's last slots are on air long after the next block's first.
  const auto is_due = [&](SlotNumber slot) {
    return schedule_.air_time(slot) + kDelayOfNews <= time;
  };
  const auto has_begun = [&](SlotNumber slot) {
    return slot < schedule_.end() && is_due(schedule_.first_slot_of(schedule_.segment_of(slot)));
  };
  const auto note_lack = [&](SlotNumber slot) {
    if (!last_struck_) news.push_back(explain(nodes, slot));
    last_struck_ = std::max(last_struck_.value_or(0), schedule_.segment_of(slot));
  };
  for (; has_begun(next_); next_ = schedule_.bundle_of(next_).end) {
    if (!sent_.contains(next_)) {
      if (!is_due(next_)) break;
      note_lack(next_);
    } else if (last_struck_ &&
               schedule_.segment_of(next_) > *last_struck_ + 1 + schedule_.frame_at(kLead)) {
      news.push_back(fmt::format("On air again from segment {}.", *last_struck_ + 1));
      last_struck_.reset();
    }
  }
  // A tower may yet send that slot, while a later block lacks one already.
  for (SlotNumber slot = next_; !last_struck_ && has_begun(slot);
       slot = schedule_.bundle_of(slot).end) {
    if (!sent_.contains(slot) && is_due(slot)) note_lack(slot);
  }
  return news;
}

// A tower that the operator does not hear may be on air all the same.
std::string AirWatch::explain(std::span<const NodeState> nodes, SlotNumber slot) const {
  bool certain = false;
  std::vector<std::string> reasons;
  for (const NodeState& state : nodes) {
    if (state.node.role != RoleKind::kTower) continue;
    const Airing& airing = state.status.airing;
    const bool gave_up = state.status.run == run_ && slot < airing.next_slot;
    certain = certain || gave_up;
    const char* silence = state.reachable ? "says nothing of it" : "is out of reach";
    reasons.push_back(state.node.name() + " " + (gave_up ? airing.hindrance : silence));
  }
  return fmt::format("{} air from segment {}: {}.", certain ? "Off" : "Perhaps off",
                     schedule_.segment_of(slot), fmt::join(reasons, "; "));
}

}  // namespace layercast::inline control
