#include "cluster/feed/clock/clock_estimate.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {
namespace {

// A tower's doubt settles here, 250 s after the operator's last answer. It shrinks towards it by
// one part in so many of the time, which outruns drift and spares a slow round trip's doubt.
constexpr Duration kHeldOverDoubt = std::chrono::milliseconds(100);
constexpr int kShrinkDivisor = kDriftDivisor / 20;

// Between two questions, no clock that kept running falls further behind another.
constexpr Duration kMostSlip = std::chrono::milliseconds(50);

// A vote lasts until the peer's next answer is well overdue.
constexpr Duration kVoteLife = 5 * kTimeQuestionGap / 2;

// By then, peers that were frozen have been put right by theirs.
constexpr Duration kInsistence = 4 * kTimeQuestionGap;

RunClock between(Duration at_least, Duration at_most, Instant now) {
  return {now - at_most, now - at_least, now};
}

// How far all of `ahead` lies after all of `behind`. Not above 0 if it does not.
Duration gap(const RunClock& behind, const RunClock& ahead, Instant now) {
  return ahead.at_least(now) - behind.at_most(now);
}

Duration distance(const RunClock& one, const RunClock& other, Instant now) {
  return std::max(gap(one, other, now), gap(other, one, now));
}

}  // namespace

bool ClockEstimate::learn(const TimeAnswer& answer, Instant now, const TimeSource& source) {
  const Duration round_trip = now - answer.asked;
  const RunClock told =
      between(answer.at_least, answer.at_most + round_trip + round_trip / kDriftDivisor, now);
  if (!clock_) clock_ = told;
  const bool agrees = distance(*clock_, told, now) <= Duration::zero();
  if (agrees) {
    clock_ = between(std::max(told.at_least(now), clock_->at_least(now)),
                     std::min(told.at_most(now), clock_->at_most(now)), now);
  }
  if (source.rank == TimeRank::kHearsay) return agrees;

  const bool rests_on_hearsay = votes_.empty();
  Vote& vote = votes_[source.name];
  vote.clock = told;
  vote.rank = source.rank;
  if (agrees || rests_on_hearsay || prevails(vote, now)) {
    if (!agrees) clock_ = told;
    vote.overruled_since.reset();
  } else if (!vote.overruled_since) {
    vote.overruled_since = disputed_at_ = now;
  }
  return agrees;
}

ClockEstimate::Support ClockEstimate::support_for(const RunClock& clock, Instant now) const {
  Support support;
  for (const auto& [peer, vote] : votes_) {
    if (now - vote.clock.known_at > kVoteLife || distance(vote.clock, clock, now) > kMostSlip) {
      continue;
    }
    support.votes += static_cast<int>(vote.rank);
    ++support.peers;
  }
  return support;
}

bool ClockEstimate::prevails(const Vote& vote, Instant now) const {
  const Support theirs = support_for(vote.clock, now);
  const int ours = support_for(*clock_, now).votes;
  if (gap(vote.clock, *clock_, now) > kMostSlip) {
    return theirs.votes > ours && theirs.peers > 1 &&
           now - vote.overruled_since.value_or(now) >= kInsistence;
  }
  // A peer within the slip counts on both sides, so it wins unless another is against it.
  const bool slipped = distance(vote.clock, *clock_, now) <= kMostSlip;
  return vote.rank == TimeRank::kOperator || theirs.votes > ours ||
         (slipped && theirs.votes == ours);
}

void ClockEstimate::hold_over(Instant now) {
  const Instant before = std::exchange(held_over_at_, now);
  if (!clock_ || before > now) return;
  const Duration excess = std::min(clock_->doubt(now) - kHeldOverDoubt,
                                   (now - std::max(before, clock_->known_at)) / kShrinkDivisor);
  if (excess > Duration::zero()) {
    clock_ = between(clock_->at_least(now) + excess / 2, clock_->at_most(now) - excess / 2, now);
  }
}

}  // namespace layercast::inline feed
