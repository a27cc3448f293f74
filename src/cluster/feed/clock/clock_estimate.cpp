#include "cluster/feed/clock/clock_estimate.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline feed {
namespace {

// A tower's doubt settles here, 250 s after the operator's last answer. It shrinks towards it by
// one part in so many of the time, which outruns drift and spares a slow round trip's doubt.
constexpr Duration kHeldOverDoubt = std::chrono::milliseconds(100);
constexpr int kShrinkDivisor = kDriftDivisor / 20;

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

// A reading is dated as if its question had taken no time. When round trips grow while two answers
// in a row come just when this clock expects them, it is the questions that are slow. A freeze
// would look so only if the way back had lastingly slowed by its very length. The reading then
// holds for what was done before both questions.
ClockReading with_slow_question(ClockReading reading, Duration delay, Instant asked_before) {
  reading.at_most -= delay;
  return reading.no_later_than(asked_before);
}

}  // namespace

bool ClockEstimate::learn(const TimeAnswer& answer, Instant now, const TimeSource& source) {
  const Duration round_trip = now - answer.asked;
  const RunClock told =
      between(answer.at_least, answer.at_most + round_trip + round_trip / kDriftDivisor, now);
  if (!clock_) clock_ = told;
  const bool agrees = distance(*clock_, told, now) <= Duration::zero();
  const Duration lateness = clock_->at_least(now) - told.at_least(now);
  if (agrees) {
    clock_ = between(std::max(told.at_least(now), clock_->at_least(now)),
                     std::min(told.at_most(now), clock_->at_most(now)), now);
  }
  if (source.rank == TimeRank::kHearsay) return agrees;

  const bool rests_on_hearsay = votes_.empty();
  Vote& vote = votes_.try_emplace(source.name, Vote{.wall_lead = wall_lead_}).first->second;
  vote.clock = told;
  vote.quickest = std::min(vote.quickest, round_trip);
  const Duration growth = round_trip - vote.quickest;
  const Duration freeze = suspected_freeze(vote, growth);
  const Instant asked_before = std::exchange(vote.asked, answer.asked);
  vote.way_back = std::min(vote.way_back, round_trip);
  // An answer that was held up on its way back agrees with a clock that has stood still.
  const bool is_late = lateness > vote.quickest + kMostSlip;
  const bool came_promptly = agrees && !is_late;
  const bool is_steady = std::exchange(vote.came_promptly, came_promptly) && came_promptly;
  vote.rank = source.rank;
  if (came_promptly && source.rank >= TimeRank::kTower) {
    in_company_at_ = std::max(in_company_at_, answer.asked);
  }
  vote.is_constant = source.is_constant;
  if (agrees || rests_on_hearsay || prevails(vote, is_late, now)) {
    if (!agrees) replace_clock(told, now);
    vote.overruled_since.reset();
  } else if (!vote.overruled_since) {
    vote.overruled_since = disputed_at_ = now;
  }
  if (distance(*clock_, told, now) <= kMostSlip) {
    leaps_.note_agreement(source.name, answer, *clock_, came_promptly);
  }
  if (answer.lapse) leaps_.hear(source.name, *answer.lapse);
  if (source.rank == TimeRank::kOperator) return agrees;

  // A peer that has stood still makes its reading look younger than it is.
  vote.reading = gap(told, *clock_, now) > kMostSlip ? std::nullopt : answer.reading;
  vote.tighter_reading.reset();
  if (!vote.reading) return agrees;
  vote.reading->at_most -= vote.quickest - vote.way_back;
  const Duration delay = growth - freeze - std::max(lateness - vote.way_back, {});
  if (is_steady && delay > Duration::zero()) {
    // Children get the newest reading, which a long delay would make useless.
    (delay > kMostSlip ? vote.reading : vote.tighter_reading) =
        with_slow_question(*vote.reading, delay, asked_before);
  }
  return agrees;
}

// A wall clock that is set forwards may be making up for a freeze. But one that is longer than the
// round trip's growth would have shown in the answer.
Duration ClockEstimate::suspected_freeze(Vote& vote, Duration growth) const {
  const Duration step = wall_lead_ - vote.wall_lead;
  if (step >= Duration::zero() && step <= growth + kMostSlip) return step;
  vote.wall_lead = wall_lead_;
  return {};
}

void ClockEstimate::replace_clock(const RunClock& told, Instant now) {
  const RunClock before = *std::exchange(clock_, told);
  // An answer that wins as a slip can move the lower bound by no more than one.
  if (const Duration least = before.at_least(now) - kMostSlip;
      told.at_least(now) < least && least <= told.at_most(now))
    clock_ = between(least, told.at_most(now), now);
  if (gap(before, told, now) <= kMostSlip) return;
  std::vector<std::string> witnesses;
  for (const auto& [peer, vote] : votes_) {
    if (vote.is_constant && gap(before, vote.clock, now) > kMostSlip) witnesses.push_back(peer);
  }
  leaps_.note_leap(before, told, now, witnesses);
}

void ClockEstimate::take_operators(const ClockReading& reading) {
  for (auto& [peer, vote] : votes_) {
    if (vote.rank == TimeRank::kOperator) {
      vote.reading = reading;
    } else if (vote.came_promptly && vote.asked <= reading.at) {
      const Duration way_back = reading.at_most - vote.clock.at_least(reading.at);
      if (way_back >= Duration::zero()) vote.way_back = std::min(vote.way_back, way_back);
    }
  }
}

std::vector<ClockReading> ClockEstimate::readings(Instant now) const {
  std::vector<ClockReading> readings;
  for (const auto& [peer, vote] : votes_) {
    if (!vote.reading || !outvotes_those_ahead(vote, now)) continue;
    readings.push_back(*vote.reading);
    if (vote.tighter_reading) readings.push_back(*vote.tighter_reading);
  }
  return readings;
}

std::optional<ClockReading> ClockEstimate::operators_reading(Instant now) const {
  for (const auto& [peer, vote] : votes_) {
    if (vote.rank == TimeRank::kOperator && vote.reading && now - vote.reading->at <= kVoteLife &&
        vote.came_promptly && outvotes_those_ahead(vote, now)) {
      // A question that was slow on its way gets a loose bound.
      const Instant at = vote.reading->at;
      return ClockReading{at, std::min(vote.reading->at_most, clock_->at_most(at))};
    }
  }
  return std::nullopt;
}

std::optional<ClockReading> ClockEstimate::seconded_reading(Instant now) const {
  std::multimap<Instant, const Vote*, std::greater<>> seconds;
  for (const auto& [peer, vote] : votes_) {
    if (vote.came_promptly && distance(vote.clock, *clock_, now) <= kMostSlip) {
      seconds.emplace(vote.asked, &vote);
    }
  }
  int votes = 0;
  for (const auto& [asked, vote] : seconds) {
    votes += static_cast<int>(vote->rank);
    if (votes >= static_cast<int>(TimeRank::kTower)) {
      return {{asked, clock_->at_most(asked), std::max(asked - in_company_at_, Duration::zero())}};
    }
  }
  return std::nullopt;
}

std::optional<ClockReading> ClockEstimate::towers_reading(Instant now) const {
  if (const std::optional<ClockReading> reading = operators_reading(now)) return reading;
  const std::optional<ClockReading> seconded = seconded_reading(now);
  for (const auto& [peer, vote] : votes_) {
    if (vote.rank == TimeRank::kOperator && vote.reading && outvotes_those_ahead(vote, now) &&
        (!seconded || seconded->at < vote.reading->at)) {
      return vote.reading;
    }
  }
  return seconded;
}

bool ClockEstimate::outvotes_those_ahead(const Vote& vote, Instant now) const {
  int ahead = 0;
  for (const auto& [peer, other] : votes_) {
    if (now - other.clock.known_at <= kVoteLife && gap(vote.clock, other.clock, now) > kMostSlip) {
      ahead += static_cast<int>(other.rank);
    }
  }
  return ahead == 0 || support_for(vote.clock, now).votes > ahead;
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

bool ClockEstimate::prevails(const Vote& vote, bool is_late, Instant now) const {
  const Support theirs = support_for(vote.clock, now);
  const int ours = support_for(*clock_, now).votes;
  // A question that waited out a freeze hides that much of the lag in its round trip.
  if (gap(vote.clock, *clock_, now) > (is_late ? Duration::zero() : kMostSlip)) {
    return theirs.votes > ours && theirs.peers > 1 &&
           now - vote.overruled_since.value_or(now) >= kInsistence;
  }
  // The operator learns of a brief freeze from the towers, unless they have followed it by then.
  if (vote.is_constant && vote.rank == TimeRank::kOperator &&
      gap(vote.clock, *clock_, now) > kLeastFreeze) {
    return now - vote.overruled_since.value_or(now) >= kSilence;
  }
  // A peer within the slip counts on both sides, so it wins unless another is against it.
  const bool slipped = distance(vote.clock, *clock_, now) <= kMostSlip;
  // A freeze only ever puts clocks behind, so two peers that are ahead win a tie.
  return vote.rank == TimeRank::kOperator || theirs.votes > ours ||
         ((slipped || theirs.peers > 1) && theirs.votes == ours);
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
