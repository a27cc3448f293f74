#include "cluster/feed/clock/operators_lag.h"

#include <algorithm>

#include "cluster/feed/timing.h"
#include "os/clock_reading.h"

namespace layercast::inline feed {

// One tower may run fast, so the other must be ahead too, or count as lost.
bool OperatorsLag::hear(std::size_t tower, const TimeAnswer& answer, Duration asked,
                        Duration came) {
  Bounds told{answer.at_least - came, answer.at_most - asked};
  Word& word = towers_[tower];
  if (told.at_least <= lag_.at_most + kMostSlip) {
    word = {told, came};
    const Bounds both{std::max(told.at_least, lag_.at_least), std::min(told.at_most, lag_.at_most)};
    if (both.at_least <= both.at_most) lag_ = both;
    return follow_a_brief_freeze(came);
  }
  word = {told, came, word.ahead_since.value_or(came)};
  for (const auto& [number, other] : towers_) {
    if (other.ahead_since) {
      told = std::ranges::min(told, other.lag, {}, &Bounds::at_least);
    } else if (came - std::max(other.came, *word.ahead_since) < kVoteLife) {
      return false;
    }
  }
  lag_ = told;
  for (auto& [number, other] : towers_) other.ahead_since.reset();
  return true;
}

// A lone tower's lead of under a slip may as well be its own clock's.
bool OperatorsLag::follow_a_brief_freeze(Duration now) {
  const auto is_ahead = [&](const Word& word) {
    return now - word.came < kSilence && word.lag.at_least > lag_.at_most + kLeastFreeze;
  };
  if (towers_.size() < 2) return false;
  const Word& one = towers_.begin()->second;
  const Word& other = towers_.rbegin()->second;
  if (!is_ahead(one) || !is_ahead(other)) return false;
  lag_ = std::ranges::min(one.lag, other.lag, {}, &Bounds::at_least);
  return true;
}

}  // namespace layercast::inline feed
