#include "cluster/host/contact_log.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline host {
namespace {

// The run may have begun before the machine did, so it counts from long before that.
std::uint64_t number_of(Instant instant) {
  return static_cast<std::uint64_t>(instant.time_since_epoch().count()) + (std::uint64_t{1} << 62);
}

RangeSet between(Instant from, Instant to) { return RangeSet({number_of(from), number_of(to)}); }

Duration length_of(const RangeSet& times) { return Duration(times.count()); }

}  // namespace

void ContactLog::note_pause(Instant from, Instant to) {
  pauses_.add(between(from, to));
  if (to - from >= kShortestCut) long_pauses_.add(between(from, to));
}

void ContactLog::note(Instant now, Duration idle, const SignsOfLife& heard) {
  const Instant before = std::exchange(noted_at_, now);
  if (before >= now) {
    of_back_end_.since = of_everybody_.since = now;
    return;
  }
  if (heard.bundle > before) fed_.add(between(before, now).without(pauses_));
  busy_.add(between(before + idle, now).without(pauses_));
  extend(of_back_end_, heard.back_end, now, idle);
  extend(of_everybody_, std::max(heard.back_end, heard.relay), now, idle);
}

void ContactLog::extend(Silences& silences, Instant heard_at, Instant now, Duration idle) {
  if (heard_at > silences.since) {
    silences.since = heard_at;
    silences.idle = {};
  }
  silences.idle += std::min(idle, now - silences.since);
  const RangeSet silence = between(silences.since, now);
  const Duration listened = length_of(silence.without(pauses_));
  if (listened >= kShortestCut && silences.idle >= listened / 2) silences.cuts.add(silence);
}

bool ContactLog::was_paused(Instant from, Instant to) const {
  return !pauses_.shared_with(between(from, to)).empty();
}

void ContactLog::explain(Batch& batch, Instant origin) const {
  if (batch.missing_slots.empty()) return;
  const auto way_of = [&](std::uint64_t slot) {
    return between(origin + schedule_.send_time(schedule_.first_slot_of(batch.segment) + slot),
                   origin + schedule_.timeline().block_end(batch.segment));
  };
  const RangeSet longest_way = way_of(batch.missing_slots.ranges().front().begin);
  const RangeSet shortest_way = way_of(batch.missing_slots.ranges().back().end - 1);
  const RangeSet dry = longest_way.without(fed_).without(long_pauses_);
  const auto covers = [&](const RangeSet& away) {
    return !away.shared_with(shortest_way).empty() &&
           length_of(dry.without(away)) < schedule_.lead() / 2;
  };
  batch.excuse = covers(long_pauses_)         ? Excuse::kPause
                 : covers(of_everybody_.cuts) ? Excuse::kCut
                 : covers(of_back_end_.cuts)  ? Excuse::kCutWithRelays
                                              : Excuse::kNone;
  if (batch.excuse != Excuse::kNone) return;

  const bool starved = length_of(busy_.shared_with(longest_way)) > length_of(longest_way) / 2;
  const bool nothing_came = batch.missing_slots.count() == schedule_.timeline().slots();
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.cause == Cause::kFeed || (outcome.cause == Cause::kMissed && nothing_came)) {
      outcome.cause = starved ? Cause::kMissed : Cause::kFeed;
    }
  }
}

void ContactLog::forget_before(Instant instant) {
  // A silence that goes on still needs its pauses.
  pauses_.remove({0, number_of(std::min(instant, of_back_end_.since))});
  for (RangeSet* times : {&long_pauses_, &fed_, &busy_, &of_back_end_.cuts, &of_everybody_.cuts}) {
    times->remove({0, number_of(instant)});
  }
}

}  // namespace layercast::inline host
