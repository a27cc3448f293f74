#include "cluster/control/run/air_watch.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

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
  for (; next_ < schedule_.end() && schedule_.air_time(next_) + kDelayOfNews <= time;
       next_ = schedule_.bundle_of(next_).end) {
    const std::uint32_t segment = schedule_.segment_of(next_);
    if (!sent_.contains(next_)) {
      if (!last_struck_) news.push_back(explain(nodes, next_));
      last_struck_ = segment;
    } else if (last_struck_ && segment > *last_struck_ + 1 + schedule_.frame_at(kLead)) {
      news.push_back(fmt::format("On air again from segment {}.", *last_struck_ + 1));
      last_struck_.reset();
    }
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
