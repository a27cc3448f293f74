#include "cluster/feed/clock/held_readings.h"

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {
namespace {

// By then a tower has asked all its peers, and those that are not lost have answered.
constexpr Duration kTimeToVote = kTimeQuestionGap + kSilence;

}  // namespace

// Its node will have asked again by the time that a reading is dropped.
void HeldReadings::hold(const Held& held) {
  held_.push_back(held);
  take_until(held.reading.at_most - kVoteLife);
}

// One tower may have stood still with the operator, so the other is heard too, until it counts as
// lost. If it is ahead, the members get time to vote: they put the first forward, unless it is the
// second that is wrong. An answer that took too long to show either counts as none.
std::vector<HeldReadings::Held> HeldReadings::hear(std::size_t tower, Duration asked,
                                                   Duration at_least, Duration now) {
  if (at_least > asked + kMostSlip) {
    towers_[tower].is_ahead = at_least > now + kMostSlip;
    return {};
  }
  towers_[tower] = {.agreed_until = asked};
  Duration until = asked;
  for (auto& [number, other] : towers_) {
    if (other.agreed_until >= asked) continue;
    if (!other.awaited_since) other.awaited_since = asked;
    if (asked - *other.awaited_since < (other.is_ahead ? kTimeToVote : kSilence)) {
      until = std::min(until, other.agreed_until);
    }
  }
  return take_until(until);
}

bool HeldReadings::awaits_a_second_tower() const {
  return !held_.empty() && std::ranges::any_of(towers_, [&](const auto& entry) {
    return entry.second.agreed_until >= held_.front().reading.at_most;
  });
}

void HeldReadings::forget(std::size_t node) {
  std::erase_if(held_, [node](const Held& held) { return held.node == node; });
}

std::vector<HeldReadings::Held> HeldReadings::take_until(Duration time) {
  std::vector<Held> taken;
  for (; !held_.empty() && held_.front().reading.at_most <= time; held_.pop_front()) {
    taken.push_back(held_.front());
  }
  return taken;
}

}  // namespace layercast::inline feed
