#include "cluster/evidence/contact_log.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline evidence {
namespace {

// A host that is in reach hears somebody sooner: it asks the collectors after kSilence.
constexpr Duration kShortestSilence = 2 * kSilence;
constexpr Duration kMissedBeats = kBeat * 5 / 2;
// For reading what was queued in a pause.
constexpr Duration kWaking = 2 * kBeat;
// Longer than a full link's own silences on both sides of a pause.
constexpr Duration kFailureIsStale = 3 * kLead;

// The run may have begun before the machine did, so it counts from long before that.
std::uint64_t number_of(Instant instant) {
  return static_cast<std::uint64_t>(instant.time_since_epoch().count()) + (std::uint64_t{1} << 62);
}

RangeSet between(Instant from, Instant to) { return RangeSet({number_of(from), number_of(to)}); }

Duration length_of(const RangeSet& times) { return Duration(times.count()); }

}  // namespace

ContactLog::ContactLog(Instant started) : started_(started) {
  for (CollectorSet set = 1; set < 1U << kCollectors; ++set) back_ends_.push_back({set, {started}});
  std::ranges::sort(back_ends_, std::greater<>(), [](const BackEnd& one) {
    return std::pair(std::popcount(one.collectors), one.collectors);
  });
}

void ContactLog::note_pause(Instant from, Instant to) {
  pauses_.add(between(from, to));
  woke_at_ = held_until_ = to;
}

void ContactLog::note_brief_pause(Instant from, Instant to) {
  brief_pauses_.add(between(from, to));
}

void ContactLog::note_stall(Instant from, Instant to) {
  stalls_.add(between(from, to));
  held_until_ = std::max(held_until_, to);
}

void ContactLog::note(Instant now, Duration idle, const SignsOfLife& heard) {
  const Instant before = std::exchange(noted_at_, now);
  if (heard.bundle > before && !feed_is_behind_) fed_.add(between(before, now).without(pauses_));
  // A host may wait for days, so the mere cost of waiting is not noted.
  if (idle < (now - before) * 9 / 10) {
    busy_.add(between(before + idle, now).without(pauses_));
    if (waited_until_ < before) holdups_.add(between(before + idle, now));
  }
  const Duration awake = length_of(between(before, now).without(pauses_));
  behind_ = std::clamp<Duration>(behind_ + awake - 2 * std::min(idle, awake), {}, kLead);
  for (BackEnd& back_end : back_ends_) note_back_end(back_end, before, idle, awake, heard);
  const Instant any_connection = std::max({heard.connected_back_end, heard.connected_relay,
                                           std::ranges::max(heard.connected_collector)});
  extend(of_everybody_, heard.anybody(), any_connection, now, idle);
  note_unreached(before, now);
  if (heard.anybody() > started_) in_company_at_ = std::min(in_company_at_, now);
  // Once other nodes answer, a silent parent is not the network's usual delay.
  const bool is_long = extend(of_guides_, heard.guide, {}, now, idle);
  const Instant since = std::min(now, std::max(of_guides_.since, in_company_at_));
  if (is_long || (now - since >= kMissedBeats && of_guides_.idle >= (now - since) / 2)) {
    waited_until_ = now;
  }
  if (unhindered_from() > before) dialling_ = {};
  if (heard.guide <= before) {
    const bool connected = any_connection > started_;
    if (waited_until_ < now) (connected ? dialling_.connected : dialling_.in_vain) += idle;
  } else if (const Dialling last = std::exchange(dialling_, {}); last.in_vain > last.connected) {
    // Mere distance makes a connection take less time than the handshake that follows it.
    unhindered_from_ = std::min(now, unhindered_from() + last.in_vain);
  }
}

// A host that seldom gets a CPU may just not have read what came.
void ContactLog::note_unreached(Instant before, Instant now) {
  constexpr std::uint32_t kEnoughLooks = 10;
  const Instant since = std::max(of_everybody_.since, of_everybody_.connected_at);
  looks_in_vain_ = since > before ? 0 : looks_in_vain_ + 1;
  if (looks_in_vain_ >= kEnoughLooks && now - since >= kShortestCut) {
    unreached_.add(between(since, now));
  }
}

// Time counts once the back end has been heard after it, since a silence may prove to be a cut.
// A link that is too slow is no better for time away. A feed that brought nothing may have come
// back in a long one.
void ContactLog::note_back_end(BackEnd& back_end, Instant before, Duration idle, Duration awake,
                               const SignsOfLife& heard) {
  Instant heard_at = heard.back_end;
  Instant connected_at = heard.connected_back_end;
  for (std::size_t i = 0; i < kCollectors; ++i) {
    if ((back_end.collectors & 1U << i) == 0) continue;
    heard_at = std::max(heard_at, heard.collector.at(i));
    connected_at = std::max(connected_at, heard.connected_collector.at(i));
  }
  const Instant heard_before = back_end.silences.since;
  const bool is_silent = extend(back_end.silences, heard_at, connected_at, noted_at_, idle);

  const Duration quiet = back_end.silences.since - heard_before;
  Duration& failing_for = back_end.feed_failing_for;
  if (!back_end.feed_trickled && noted_at_ - heard_before >= kFailureIsStale) {
    if (failing_for >= kLead / 2 || back_end.presuming_since) {
      back_end.presumed_whole.add(between(heard_before, noted_at_));
      back_end.presuming_since = noted_at_;
      back_end.proved_whole_at = Instant::min();
    }
    failing_for = {};
    back_end.feed_failed.remove({number_of(heard_before), number_of(noted_at_)});
  } else if (!feed_is_behind_) {
    failing_for = std::max(failing_for - awake, Duration::zero());
  } else if (quiet < kShortestSilence && heard_before >= held_until_ + kSilence) {
    failing_for = std::min(failing_for + quiet, kLead);
  }
  back_end.feed_trickled =
      failing_for > Duration::zero() && (back_end.feed_trickled || heard.bundle > before);
  if (failing_for >= kLead / 2) {
    back_end.feed_failed.add(between(before, noted_at_));
    if (back_end.feed_trickled) back_end.link_full.add(between(before, noted_at_));
  }
  if (length_of(between(heard_before, noted_at_).without(pauses_)) >= kFailureIsStale) {
    back_end.link_full.remove({number_of(heard_before), number_of(noted_at_)});
  }
  note_presumption(back_end, before, heard.bundle > before);

  if (heard.bundle > before) back_end.is_mending = false;
  if (is_silent && back_end.silences.is_cut) {
    const bool was_working = failing_for < kLead / 2 && noted_at_ - heard_before < kFailureIsStale;
    back_end.is_mending = back_end.is_mending || was_working;
    if (was_working) back_end.struck_at = back_end.silences.since;
    if (!back_end.is_mending) back_end.struck_at = Instant::max();
    back_end.mid_cut = noted_at_ - (noted_at_ - back_end.silences.since) / 2;
  } else if (back_end.is_mending) {
    back_end.mending.add(between(before, noted_at_));
  }
}

void ContactLog::note_presumption(BackEnd& back_end, Instant before, bool got_bundle) const {
  if (!back_end.presuming_since) return;
  back_end.presumed_whole.add(between(before, noted_at_));
  if (!got_bundle) return;
  if (noted_at_ - *back_end.presuming_since < kShortestCut) back_end.proved_whole_at = noted_at_;
  back_end.presuming_since.reset();
}

Instant ContactLog::unhindered_from() const {
  return std::max({unhindered_from_, held_until_, waited_until_});
}

Duration ContactLog::longest_holdup(Instant from, Instant to) const {
  const RangeSet holdups = holdups_.shared_with(between(from, to));
  Duration longest{};
  for (const Range holdup : holdups.ranges()) {
    const RangeSet own = RangeSet(holdup).without(pauses_).without(brief_pauses_).without(stalls_);
    longest = std::max(longest, length_of(own));
  }
  return longest;
}

// Only the longest holdup counts, since brief ones add up in any wait on a busy machine.
Duration ContactLog::own_delay(Instant from, Instant to) const {
  const Instant hindered_until =
      std::clamp(std::max(held_until_, waited_until_), from, std::max(from, to));
  return longest_holdup(from, hindered_until) +
         length_of(
             between(std::min(std::max(unhindered_from(), from), to), to).without(brief_pauses_));
}

void ContactLog::note_wait(Instant now) {
  if (now - std::min(now, in_company_at_) >= kMissedBeats) waited_until_ = now;
}

bool ContactLog::extend(Silences& silences, Instant heard_at, Instant connected_at, Instant now,
                        Duration idle) {
  if (heard_at > silences.since) {
    silences.since = std::min(heard_at, now);
    silences.idle = {};
    silences.is_cut = false;
  }
  // The first handshakes are part of the start, unless the network shows that they wait for a peer.
  if (silences.since > started_ || connected_at >= started_ + kShortestSilence)
    silences.connected_at = std::max(silences.connected_at, connected_at);
  const RangeSet unreached =
      between(std::max(silences.since, silences.connected_at), now - behind_);
  silences.is_cut = silences.is_cut || length_of(unreached) >= kShortestCut;

  silences.idle += std::min(idle, now - silences.since);
  const RangeSet silence = between(silences.since, now);
  const Duration listened = length_of(silence.without(pauses_));
  // With brief pauses in it, less listening may still outlast the lead.
  const bool is_long =
      listened >= kShortestSilence || (listened >= kSilence && length_of(silence) >= kLead);
  if (!is_long || silences.idle < listened / 2) return false;
  if (silences.is_cut) {
    silences.cuts.add(silence);
  } else if (silences.connected_at <= silences.since) {
    silences.cuts.add(unreached);
  }
  return true;
}

bool ContactLog::was_paused(Instant from, Instant to, Duration shortest) const {
  return std::ranges::any_of(pauses_.ranges(), [&](Range pause) {
    return Duration(pause.size()) >= shortest &&
           !RangeSet(pause).shared_with(between(from, to)).empty();
  });
}

bool ContactLog::may_have_paused(Instant from, Instant to) const {
  return was_paused(from, to) || !stalls_.shared_with(between(from, to)).empty();
}

// A silence that goes on may yet prove to be a cut. Time away that was brief excuses nothing.
RangeSet ContactLog::here_since(Instant instant) const {
  return between(std::max(instant, in_company_at_), of_everybody_.since)
      .without(long_stretches_of(of_everybody_.cuts));
}

// What a host reads on waking may have come when its pause began, and so does not end a stretch.
RangeSet ContactLog::long_stretches_of(RangeSet unheard) const {
  unheard.add(pauses_);
  RangeSet joined = unheard;
  for (const Range pause : pauses_.ranges()) joined.add({pause.end, pause.end + kWaking.count()});
  RangeSet long_ones;
  for (const Range stretch : joined.ranges()) {
    const RangeSet parts = unheard.shared_with(RangeSet(stretch));
    if (length_of(parts) >= kShortestCut) long_ones.add(parts);
  }
  return long_ones;
}

Duration ContactLog::time_here_since(Instant instant) const {
  return length_of(here_since(instant));
}

Duration ContactLog::time_dry_since(Instant instant) const {
  return length_of(here_since(instant).without(fed_));
}

Duration ContactLog::time_without_a_guide() const {
  return length_of(here_since(started_).shared_with(of_guides_.cuts));
}

// Between several brief stretches a working feed would have caught up, so they leave less room for
// a dry one than a long stretch does. One that has failed leaves none: it loses slots in any moment
// that the host is there, and a link that is too full makes silences of its own.
bool ContactLog::is_excuse(const RangeSet& away, const BackEnd& back_end,
                           const RangeSet& longest_way, const RangeSet& shortest_way,
                           Duration lead) const {
  if (!back_end.link_full.shared_with(longest_way).without(pauses_).empty()) return false;
  if (!back_end.feed_failed.shared_with(longest_way).empty()) {
    return longest_way.without(away).empty();
  }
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
RangeSet ContactLog::provable_time_away(const BackEnd& back_end,
                                        const RangeSet& before_start) const {
  RangeSet unheard = before_start;
  unheard.add(back_end.silences.cuts);
  unheard.add(of_everybody_.cuts);
  RangeSet away = long_stretches_of(std::move(unheard));
  away.add(pauses_);
  away.add(before_start);
  return away;
}

void ContactLog::explain(Batch& batch, const FeedSchedule& schedule, Instant origin,
                         const OverdueSlots& overdue, bool counts_pauses) const {
  const Instant sent_from = origin + schedule.send_time(schedule.first_slot_of(batch.segment));
  const auto proved = std::ranges::find_if(
      back_ends_, [&](const BackEnd& part) { return part.proved_whole_at >= sent_from; });
  if (proved != back_ends_.end()) batch.had_feed_after = proved->collectors;

  const bool all_came = batch.missing_slots.empty();
  const RangeSet& slots = all_came ? overdue.slots : batch.missing_slots;
  if (slots.empty()) return;
  const Duration block_end = schedule.timeline().block_end(batch.segment);
  const Duration way_ends = all_came ? std::min(overdue.came_by, block_end) : block_end;
  const auto way_of = [&](std::uint64_t slot) {
    return between(origin + schedule.send_time(schedule.first_slot_of(batch.segment) + slot),
                   origin + way_ends);
  };
  const RangeSet longest_way = way_of(slots.ranges().front().begin);
  const RangeSet shortest_way = way_of(slots.ranges().back().end - 1);
  const RangeSet before_start = longest_way.shared_with(RangeSet({0, number_of(started_)}));
  const auto can_be_proven = [&](const BackEnd& back_end) {
    return is_excuse(provable_time_away(back_end, before_start), back_end, longest_way,
                     shortest_way, schedule.lead());
  };
  // Slots that came after all are excused only by time away on their own way.
  const auto counted = [&](const RangeSet& times) {
    return all_came ? times.shared_with(longest_way) : times;
  };
  const auto presumption_of = [&](const BackEnd& part, const RangeSet& times_away) {
    const bool presumes = !part.presumed_whole.shared_with(longest_way).without(times_away).empty();
    return presumes ? part.collectors : 0;
  };
  const BackEnd& whole = back_ends_.front();

  // Each needs more proof than the one before.
  RangeSet away;
  for (const auto& [excuse, times] :
       {std::pair(Excuse::kPause, &pauses_), std::pair(Excuse::kDown, &before_start),
        std::pair(Excuse::kCut, &of_everybody_.cuts),
        std::pair(Excuse::kCutWithRelays, &whole.silences.cuts)}) {
    if (excuse == Excuse::kPause && !counts_pauses) continue;
    away.add(counted(*times));
    if (!is_excuse(away, whole, longest_way, shortest_way, schedule.lead())) continue;
    batch.excuse = excuse;
    batch.presumes_feed_after = presumption_of(whole, away);
    if (excuse != Excuse::kPause && can_be_proven(whole)) batch.collectors = whole.collectors;
    return;
  }

  const auto apart_from = [&](const BackEnd& part) {
    RangeSet apart = counted(part.silences.cuts);
    apart.add(away);
    return apart;
  };
  const auto silent = std::ranges::find_if(back_ends_, [&](const BackEnd& part) {
    return is_excuse(apart_from(part), part, longest_way, shortest_way, schedule.lead()) &&
           can_be_proven(part);
  });
  if (silent != back_ends_.end()) {
    batch.silent_collectors = silent->collectors;
    batch.presumes_feed_after = presumption_of(*silent, apart_from(*silent));
    if (silent->struck_at < sent_from - kSilence) {
      batch.silent_from =
          schedule.frame_at(silent->struck_at + kSilence - origin + schedule.ahead()) + 1;
    }
  }

  away.add(stalls_);
  away.add(unreached_);
  const RangeSet dry = longest_way.without(fed_).without(away);
  batch.partly_away = !away.shared_with(shortest_way).empty() && length_of(dry) < kShortestCut;
  const auto mending = std::ranges::find_if(back_ends_, [&](const BackEnd& part) {
    return !part.mending.shared_with(longest_way).empty() &&
           length_of(dry.without(part.silences.cuts).without(part.mending)) < kShortestCut;
  });
  if (mending != back_ends_.end()) {
    const std::uint32_t then_sent = schedule.frame_at(mending->mid_cut - origin + schedule.ahead());
    batch.last_cut = {mending->collectors, std::min(then_sent, batch.segment)};
  }
  // The towers tell of the collectors only as the last slot leaves, and a zone's cut may end
  // before.
  if (batch.silent_collectors != 0 && length_of(shortest_way.without(away)) < kShortestSilence) {
    batch.partly_away = true;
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
  const Range past{0, number_of(oldest)};
  // A silence that goes on still needs its pauses.
  Instant needed_from = oldest;
  for (BackEnd& back_end : back_ends_) {
    needed_from = std::min(needed_from, back_end.silences.since);
    back_end.silences.cuts.remove(past);
    back_end.feed_failed.remove(past);
    back_end.link_full.remove(past);
    back_end.presumed_whole.remove(past);
    back_end.mending.remove(past);
  }
  pauses_.remove({0, number_of(needed_from)});
  for (RangeSet* times : {&fed_, &busy_, &holdups_, &brief_pauses_, &stalls_, &unreached_,
                          &of_everybody_.cuts, &of_guides_.cuts}) {
    times->remove(past);
  }
}

}  // namespace layercast::inline evidence
