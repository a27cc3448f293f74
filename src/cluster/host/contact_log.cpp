#include "cluster/host/contact_log.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"
#include "cluster/layout/layout.h"

namespace layercast::inline host {
namespace {

// A host that is in reach hears somebody sooner: it asks the collectors after kSilence.
constexpr Duration kShortestSilence = 2 * kSilence;
constexpr Duration kMissedBeats = kBeat * 5 / 2;

// The run may have begun before the machine did, so it counts from long before that.
std::uint64_t number_of(Instant instant) {
  return static_cast<std::uint64_t>(instant.time_since_epoch().count()) + (std::uint64_t{1} << 62);
}

RangeSet between(Instant from, Instant to) { return RangeSet({number_of(from), number_of(to)}); }

Duration length_of(const RangeSet& times) { return Duration(times.count()); }

}  // namespace

ContactLog::ContactLog(Instant started) : started_(started) {}

void ContactLog::note_pause(Instant from, Instant to) {
  pauses_.add(between(from, to));
  woke_at_ = to;
}

void ContactLog::note(Instant now, Duration idle, const SignsOfLife& heard) {
  const Instant before = std::exchange(noted_at_, now);
  if (heard.bundle > before) fed_.add(between(before, now).without(pauses_));
  // A host may wait for days, so the mere cost of waiting is not noted.
  if (idle < (now - before) * 9 / 10) busy_.add(between(before + idle, now).without(pauses_));
  extend(of_back_end_, heard.back_end, now, idle);
  extend(of_everybody_, std::max(heard.back_end, heard.relay), now, idle);
  if (std::max(heard.back_end, heard.relay) > started_)
    in_company_at_ = std::min(in_company_at_, now);
  // Once other nodes answer, a silent parent is not the network's usual delay.
  const bool is_long = extend(of_guides_, heard.guide, now, idle);
  const Instant since = std::min(now, std::max(of_guides_.since, in_company_at_));
  if (is_long || (now - since >= kMissedBeats && of_guides_.idle >= (now - since) / 2)) {
    waited_until_ = now;
  }
}

bool ContactLog::extend(Silences& silences, Instant heard_at, Instant now, Duration idle) {
  if (heard_at > silences.since) {
    silences.since = std::min(heard_at, now);
    silences.idle = {};
  }
  silences.idle += std::min(idle, now - silences.since);
  const RangeSet silence = between(silences.since, now);
  const Duration listened = length_of(silence.without(pauses_));
  // With brief pauses in it, less listening may still outlast the lead.
  const bool is_long =
      listened >= kShortestSilence || (listened >= kSilence && length_of(silence) >= kLead);
  if (!is_long || silences.idle < listened / 2) return false;
  silences.cuts.add(silence);
  return true;
}

bool ContactLog::was_paused(Instant from, Instant to) const {
  return !pauses_.shared_with(between(from, to)).empty();
}

// Between several brief stretches a working feed would have caught up, so they leave less room for
// a dry one than a long stretch does.
bool ContactLog::is_excuse(const RangeSet& away, const RangeSet& longest_way,
                           const RangeSet& shortest_way, Duration lead) const {
  Duration total{};
  Duration longest{};
  for (const Range stretch : away.ranges()) {
    if (RangeSet(stretch).shared_with(longest_way).empty()) continue;
    total += Duration(stretch.size());
    longest = std::max(longest, Duration(stretch.size()));
  }
  const Duration dry = length_of(longest_way.without(fed_).without(away));
  return total >= kShortestCut && !away.shared_with(shortest_way).empty() &&
         dry < (longest >= kShortestCut ? lead / 2 : lead / 4);
}

// A collector that stutters is silent for this host, and yet alive for its witnesses.
RangeSet ContactLog::provable_time_away(const RangeSet& before_start) const {
  RangeSet away = pauses_;
  away.add(before_start);
  RangeSet unheard = away;
  unheard.add(of_back_end_.cuts);
  unheard.add(of_everybody_.cuts);
  for (const Range stretch : unheard.ranges()) {
    if (Duration(stretch.size()) >= kShortestCut) away.add(stretch);
  }
  return away;
}

void ContactLog::explain(Batch& batch, const FeedSchedule& schedule, Instant origin,
                         const RangeSet& overdue) const {
  const RangeSet& slots = batch.missing_slots.empty() ? overdue : batch.missing_slots;
  if (slots.empty()) return;
  const auto way_of = [&](std::uint64_t slot) {
    return between(origin + schedule.send_time(schedule.first_slot_of(batch.segment) + slot),
                   origin + schedule.timeline().block_end(batch.segment));
  };
  const RangeSet longest_way = way_of(slots.ranges().front().begin);
  const RangeSet shortest_way = way_of(slots.ranges().back().end - 1);
  const RangeSet before_start = longest_way.shared_with(RangeSet({0, number_of(started_)}));

  // Each needs more proof than the one before.
  RangeSet away;
  for (const auto& [excuse, times] :
       {std::pair(Excuse::kPause, &pauses_), std::pair(Excuse::kDown, &before_start),
        std::pair(Excuse::kCut, &of_everybody_.cuts),
        std::pair(Excuse::kCutWithRelays, &of_back_end_.cuts)}) {
    // Slots that came after all are excused only by time away on their own way.
    away.add(batch.missing_slots.empty() ? times->shared_with(longest_way) : *times);
    if (!is_excuse(away, longest_way, shortest_way, schedule.lead())) continue;
    batch.excuse = excuse;
    if (excuse != Excuse::kPause &&
        is_excuse(provable_time_away(before_start), longest_way, shortest_way, schedule.lead())) {
      batch.collectors = (1U << kCollectors) - 1;
    }
    return;
  }

  const bool starved = length_of(busy_.shared_with(longest_way)) > length_of(longest_way) / 2;
  const bool nothing_came = batch.missing_slots.count() == schedule.timeline().slots();
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.cause == Cause::kFeed || (outcome.cause == Cause::kMissed && nothing_came)) {
      outcome.cause = starved ? Cause::kMissed : Cause::kFeed;
    }
  }
}

void ContactLog::forget_before(Instant instant) {
  // A stretch that reaches onto a slot's way counts with its length.
  const Instant oldest = instant - kShortestCut;
  // A silence that goes on still needs its pauses.
  pauses_.remove({0, number_of(std::min(oldest, of_back_end_.since))});
  for (RangeSet* times :
       {&fed_, &busy_, &of_back_end_.cuts, &of_everybody_.cuts, &of_guides_.cuts}) {
    times->remove({0, number_of(oldest)});
  }
}

}  // namespace layercast::inline host
