#include "results/evidence/lost_hosts.h"

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "results/evidence/supervisors_word.h"
#include "results/format/lead.h"

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;

// No report is acknowledged without one of any two.
constexpr int kCollectorsForProof = 2;
// A process ends within 0.75 s of the turn of the first segment that it neither sealed nor owed.
// Slots leave 2 s before their air time, and its links take a moment to close.
constexpr Duration kTurnToLastLink = 3250ms;
// A process answers for every segment that begins this long after its start.
constexpr Duration kLongestStart = 1500ms;
// Links outlast a machine by 3 s, slots leave early, and the loss of another host can hold up a
// proof for as long again.
constexpr Duration kTimeForProof = 12s;

constexpr WhileDown kGone{{0, Cause::kMissed, Absence::kGone}};

WhileDown in_doubt(Doubt doubt) { return {{0, Cause::kInDoubt}, doubt}; }

// The supervisor of a host that failed is still heard.
bool is_seen(std::uint32_t host, Death death, const Sightings& seen) {
  return seen.fed.contains(host) || (death == Death::kKilled && seen.roll.heard.contains(host));
}

// Under numbers that count from `first`.
RangeSet hosts_on(const Roll& roll, std::uint32_t first) {
  const RangeSet numbers = roll.heard.shared_with(RangeSet({first, first + as_fed(0)}));
  RangeSet hosts;
  for (const Range range : numbers.ranges()) hosts.add({range.begin - first, range.end - first});
  return hosts;
}

bool is_start(const Incarnation& record) { return !record.mark && !record.unsaved; }

std::vector<Range> cut_at_starts(const RangeSet& segments, std::span<const Incarnation> records) {
  std::set<std::uint64_t> starts;
  for (const Incarnation& record : records) {
    if (is_start(record)) starts.insert(record.first_segment);
  }
  std::vector<Range> parts;
  for (Range rest : segments.ranges()) {
    for (auto cut = starts.upper_bound(rest.begin); cut != starts.end() && *cut < rest.end; ++cut) {
      parts.push_back({rest.begin, *cut});
      rest.begin = *cut;
    }
    parts.push_back(rest);
  }
  return parts;
}

// Whether a process on the same disk had taken its place by that segment.
bool was_succeeded(IncarnationId id, std::uint64_t segment, std::span<const Incarnation> records) {
  return std::ranges::any_of(records, [&](const Incarnation& other) {
    return is_start(other) && other.previous && other.previous->id == id &&
           other.first_segment <= segment;
  });
}

// Whether a process began at that segment on a disk that knew nothing of the run.
bool is_replaced_at(std::uint64_t segment, std::span<const Incarnation> records) {
  return std::ranges::any_of(records, [&](const Incarnation& other) {
    return is_start(other) && !other.previous && other.first_segment == segment;
  });
}

// Whether it is on record that the process answers for no segment from that one on.
bool had_ended(IncarnationId id, std::uint64_t segment, std::span<const Incarnation> records) {
  return was_succeeded(id, segment, records) ||
         std::ranges::any_of(records, [&](const Incarnation& one) {
           return one.mark && one.mark->end && one.mark->end->id == id &&
                  one.mark->end->next_segment <= segment;
         });
}

// Whether no other process of the host can have been its latest in that segment.
bool was_latest(IncarnationId id, std::uint64_t segment, std::span<const Incarnation> records) {
  const auto own = std::ranges::find(records, id, &Incarnation::id);
  const bool heeds_ends = format_of_run(records) > kFormatOf06;
  return own != records.end() && std::ranges::none_of(records, [&](const Incarnation& other) {
           return is_start(other) && other.id != id && own->first_segment <= other.first_segment &&
                  other.first_segment <= segment &&
                  !(heeds_ends && had_ended(other.id, segment, records));
         });
}

class Inquest {
 public:
  Inquest(const RunSettings& settings, const Holdings& holdings,
          std::span<const Incarnation> records, const LostHosts::SightingsOf& sightings_of)
      : format_(format_of_run(records)),
        settings_(settings),
        holdings_(holdings),
        sightings_of_(sightings_of),
        towers_accounted_(segments_accounted_for(settings, holdings, records)),
        forgotten_(SupervisorsWord(holdings, records).may_be_lost) {
    for (const auto& [writer, held] : holdings) {
      const std::uint32_t tower = writer.first - kFirstTowerWriter;
      if (tower >= kTowerWriters) continue;
      recorded_by_.at(tower).add(held);
      recorded_.add(held);
    }
    const PhoneAssignment assignment = settings.assignment();
    for (std::uint32_t host = 0; host < settings.hosts; ++host) {
      if (assignment.seats(host) > 0) seated_.add(Range::only(host));
    }
    for (const Incarnation& record : records) {
      if (record.mark && record.mark->last_roll) last_roll_.add(*record.mark->last_roll);
      if (record.unsaved) unsaved_[record.unsaved->host].add(record.unsaved->segments);
    }
  }

  // `own` are the host's records.
  Silence look_into(std::uint32_t host, Range segments, std::span<const Incarnation> own) {
    Silence silence{.segments = segments, .sealed = unsaved_[host].shared_with(RangeSet(segments))};
    silence.forgotten = forgotten_.shared_with(RangeSet(segments));
    for (const Incarnation& record : own) {
      if (record.previous && record.previous->death != Death::kKilled) {
        note_end(*record.previous, own, silence);
      }
      if (record.mark && record.mark->end) note_end(*record.mark->end, own, silence);
    }
    const RangeSet after_its_end = silence.explained;
    const bool has_vanished = !silence.lost_from;
    if (has_vanished) silence.lost_from = first_proof(host, segments);
    const bool is_unheard = segments.end == scenario_.segments && is_off_the_last_roll(host);
    const bool is_replaced = is_replaced_at(segments.end, own);
    const bool is_last = segments.end == scenario_.segments;
    if ((is_last || is_replaced) && was_stood_in_for(host, segments.end)) {
      // Once it is replaced, a link may be the successor's, and the old disk sends nothing more.
      const bool may_report = !is_unheard && !(is_replaced && format_ > kFormatOfFirstStandIns);
      silence.is_still_fed = is_last && may_report && seen_in(segments.end - 1).fed.contains(host);
      silence.is_taken_over = !silence.is_still_fed;
    }
    if (!silence.lost_from) {
      silence.is_final = (is_unheard && left_no_time_for_proof(segments)) ||
                         ((is_unheard || is_replaced) && silence.is_taken_over);
      return silence;
    }
    for (const Incarnation& record : own) {
      if (is_start(record) && record.first_segment == segments.end) {
        note_successor(record, own, silence);
      }
    }
    if (has_vanished && format_ > kFormatOf06) add_unfinished_blocks(own, silence);
    if (silence.death == Death::kKilled && !after_its_end.empty() &&
        !stayed_away(host, after_its_end.ranges().back().end, silence, is_unheard)) {
      silence.explained = silence.explained.without(after_its_end);
    }
    silence.is_final =
        silence.is_final || is_unheard || is_unseen_in(segments.end - 1, host, silence);
    silence.explained = silence.explained.without(unsaved_[host]);
    if (has_vanished && was_short_of_memory(host, segments, own)) {
      silence.death = Death::kInDoubt;
    }
    silence.has_forgotten_end = forgotten_.contains(segments.begin) &&
                                (has_vanished || may_have_returned(host, silence, is_unheard));
    silence.follows_a_goodbye = silence.death == Death::kKilled &&
                                after_its_end.contains(segments.begin) && silence.sealed.empty();
    return silence;
  }

 private:
  const Sightings& seen_in(std::uint32_t segment) {
    if (!seen_.contains(segment)) seen_.emplace(segment, sightings_of_(segment));
    return seen_.at(segment);
  }

  std::uint64_t frames_in(Duration time) const {
    return (time + times_.frame_length() - Duration(1)) / times_.frame_length();
  }

  bool was_short_of_memory(std::uint32_t host, Range silent, std::span<const Incarnation> own) {
    if (silent.begin > 0 && seen_in(silent.begin - 1).short_of_memory.contains(host)) return true;
    return std::ranges::any_of(own, [&](const Incarnation& one) {
      return one.mark && one.mark->short_of_memory_before &&
             RangeSet(silent).contains(*one.mark->short_of_memory_before);
    });
  }

  // In the segment before that one, or in that one: guests stay a while after their home is back.
  bool was_stood_in_for(std::uint32_t host, std::uint32_t end) {
    return settings_.stand_ins &&
           (seen_in(end - 1).stood_in_for.contains(host) ||
            (end < scenario_.segments && seen_in(end).stood_in_for.contains(host)));
  }

  bool is_unseen_in(std::uint32_t segment, std::uint32_t host, const Silence& silence) {
    return silence.explained.contains(segment) || !is_seen(host, silence.death, seen_in(segment));
  }

  // With no record of a start. It can then have played segments whose rolls it had missed.
  bool may_have_returned(std::uint32_t host, const Silence& silence, bool is_unheard) {
    if (silence.segments.end == scenario_.segments && !is_unheard) return true;
    for (std::uint32_t at = silence.segments.begin; at < silence.segments.end; ++at) {
      if (!is_unseen_in(at, host, silence)) return true;
    }
    return false;
  }

  // Otherwise the links that followed a goodbye may be those of a process that left no record.
  bool stayed_away(std::uint32_t host, std::uint32_t next, const Silence& silence,
                   bool is_unheard) {
    for (; next < silence.segments.end; ++next) {
      const Sightings& seen = seen_in(next);
      if (silence.explained.contains(next)) return true;
      if (is_seen(host, silence.death, seen)) return false;
      if (seen.has_roll()) return true;
      if (format_ <= kFormatOf06) return false;
      // No host may be there to say on which side of a partition the collectors are.
      if (seen.near_the_block == 0 && std::popcount(seen.roll.collectors) >= kCollectorsForProof) {
        return true;
      }
      // A later roll will do, if nobody can have fed it until then.
      if (!seen.reached_a_host || !have_all_feeders_spoken(next, seen)) return false;
    }
    return silence.is_final || is_unheard;
  }

  void note_end(const Incarnation::Previous& end, std::span<const Incarnation> own,
                Silence& silence) const {
    // Its last batches may have got further than its word of them.
    std::uint32_t next = end.next_segment;
    const auto held = holdings_.find({own.front().host, end.id});
    while (held != holdings_.end() && next < scenario_.segments && held->second.contains(next)) {
      ++next;
    }
    if (next < silence.segments.begin || next >= silence.segments.end) return;
    if (end.death == Death::kKilled && !was_latest(end.id, next, own)) return;
    if (was_succeeded(end.id, next, own)) return;

    if (silence.death == Death::kKilled || end.death == Death::kFailed) silence.death = end.death;
    silence.lost_from = std::max(next, silence.lost_from.value_or(0));
    const Duration last_link = turn_end(next) + kTurnToLastLink + settings_.head_start();
    explain({next, frames_in(last_link)}, end.id, own, silence);
  }

  // Blocks overlap by the spread. The host cannot have had those whose last slots left well after
  // the first of the proof.
  void add_unfinished_blocks(std::span<const Incarnation> own, Silence& silence) const {
    const std::uint32_t proof = *silence.lost_from;
    std::uint32_t first = proof;
    while (first > silence.segments.begin &&
           times_.block_end(first - 1) >= times_.frame_start(proof) + kLead) {
      --first;
    }
    silence.lost_from = first;
    for (const Incarnation& record : own) {
      if (is_start(record)) explain({first, proof}, record.id, own, silence);
    }
  }

  // If the host was seen just before the earliest time of this start, another process ran.
  void note_successor(const Incarnation& start, std::span<const Incarnation> own,
                      Silence& silence) {
    silence.is_final = true;
    const std::uint32_t end = silence.segments.end;
    const Duration earliest = times_.frame_start(end - 1) - kLongestStart;
    std::uint32_t first = end;
    while (first > *silence.lost_from + 1 && times_.block_end(first - 1) >= earliest) --first;
    if (!is_unseen_in(first - 1, start.host, silence)) return;
    // A relay tells of the time until the block ends, and a roll only until it opens.
    for (std::uint32_t segment = first; segment < end; ++segment) {
      if (times_.frame_start(segment + 1) - settings_.head_start() >= earliest) break;
      if (!silence.explained.contains(segment) && seen_in(segment).roll.heard.contains(start.host))
        return;
    }
    explain({first, end}, start.id, own, silence);
  }

  static void explain(Range segments, IncarnationId by, std::span<const Incarnation> own,
                      Silence& silence) {
    silence.explained.add(segments);
    silence.unfed.add(feed_failures_of(by, own).shared_with(RangeSet(segments)));
  }

  Duration turn_end(std::uint32_t segment) const {
    return std::min(times_.deadline(segment), times_.block_end(segment + 1));
  }

  std::optional<std::uint32_t> first_proof(std::uint32_t host, Range segments) {
    const RangeSet recorded = recorded_.shared_with(RangeSet(segments));
    for (const Range range : recorded.ranges()) {
      for (auto segment = static_cast<std::uint32_t>(range.begin); segment < range.end; ++segment) {
        if (proves_gone(host, segment)) return segment;
      }
    }
    return std::nullopt;
  }

  bool proves_gone(std::uint32_t host, std::uint32_t segment) {
    const Sightings& seen = seen_in(segment);
    if (!seen.has_roll()) return false;
    if (std::popcount(seen.roll.collectors) < kCollectorsForProof) return false;
    if (is_seen(host, Death::kKilled, seen)) return false;
    return have_all_feeders_spoken(segment, seen);
  }

  bool have_all_feeders_spoken(std::uint32_t segment, const Sightings& seen) const {
    return have_all_relays_spoken(seen) && !may_a_silent_tower_hold(segment, seen);
  }

  // Each host that was fed has said whom it fed in turn.
  bool have_all_relays_spoken(const Sightings& seen) const {
    RangeSet fed = seen.fed;
    fed.add(hosts_on(seen.roll, as_fed(0)));
    const RangeSet naming =
        format_ > kFormatOf06 ? hosts_on(seen.roll, as_relaying(0)) : seen.roll.heard;
    return fed.without(seen.reported).without(naming.without(seated_)).empty();
  }

  // One that has left the roll can go on for as long as its plans last.
  bool may_a_silent_tower_hold(std::uint32_t segment, const Sightings& seen) const {
    if (towers_accounted_.contains(segment)) return false;
    const std::uint64_t planned = scenario_.plan_ahead + frames_in(kTurnToLastLink);
    for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
      const std::uint32_t writer = kFirstTowerWriter + tower;
      if (seen.reported.contains(writer)) continue;
      if (seen.roll.heard.contains(writer) || segment < planned ||
          !recorded_by_.at(tower).shared_with(RangeSet({segment - planned, segment})).empty()) {
        return true;
      }
    }
    return false;
  }

  bool is_off_the_last_roll(std::uint32_t host) const {
    return std::popcount(last_roll_.collectors) >= kCollectorsForProof &&
           !last_roll_.heard.contains(host);
  }

  // If no host has reported the end, it may be the back end that is cut off.
  bool left_no_time_for_proof(Range segments) {
    return segments.size() <= frames_in(kTimeForProof + times_.deadline(1)) &&
           seen_in(segments.end - 1).reached_a_host;
  }

  const int format_;
  const RunSettings& settings_;
  const Scenario& scenario_ = settings_.scenario;
  const SegmentTimes times_ = scenario_.times();
  const Holdings& holdings_;
  const LostHosts::SightingsOf& sightings_of_;
  const RangeSet towers_accounted_;
  const RangeSet forgotten_;
  std::array<RangeSet, kTowerWriters> recorded_by_;
  RangeSet recorded_;  // By either tower.
  RangeSet seated_;    // Others may put their children on the roll, in place of a batch.
  std::map<std::uint32_t, RangeSet> unsaved_;  // What each host sealed, by its parents' word.
  Roll last_roll_;
  std::map<std::uint32_t, Sightings> seen_;
};

// `gap_is_down` if a host that was down in that segment, and came back, would be excused.
std::optional<WhileDown> outcome_in(const Silence& silence, std::uint32_t host,
                                    std::uint32_t segment, const Sightings& seen,
                                    bool gap_is_down) {
  const bool is_explained = silence.explained.contains(segment);
  if (!silence.lost_from || segment < *silence.lost_from ||
      (!is_explained && is_seen(host, silence.death, seen))) {
    if (!silence.is_final && !silence.is_taken_over) return std::nullopt;
    return in_doubt(Doubt::kLostHost);
  }
  if (silence.death == Death::kFailed) return WhileDown{{0, Cause::kFailed}};
  if (silence.death == Death::kInDoubt) return in_doubt(Doubt::kMemory);
  if (silence.has_forgotten_end) return in_doubt(Doubt::kNoParent);
  if (silence.unfed.contains(segment) || seen.roll.heard.contains(as_searching(host))) {
    return in_doubt(Doubt::kFailedFeed);
  }
  if (seen.has_roll() || (gap_is_down && seen.roll.collectors != 0)) return kGone;
  return in_doubt(seen.reached_a_host ? Doubt::kNoCollector : Doubt::kNoHost);
}

}  // namespace

LostHosts::LostHosts(const RunSettings& settings, const Holdings& holdings,
                     std::span<const Incarnation> records, std::span<const Gaps> gaps,
                     const SightingsOf& sightings_of)
    : format_(format_of_run(records)) {
  std::map<std::uint32_t, std::vector<Incarnation>> by_host;
  for (const Incarnation& record : records) by_host[record.host].push_back(record);
  Inquest inquest(settings, holdings, records, sightings_of);
  for (std::uint32_t host = 0; host < gaps.size(); ++host) {
    for (const Range segments : cut_at_starts(gaps[host].unreported, by_host[host])) {
      silences_[host].push_back(inquest.look_into(host, segments, by_host[host]));
    }
  }
}

std::optional<WhileDown> LostHosts::rule(std::uint32_t host, std::uint32_t segment,
                                         const Sightings& seen, WhileDown while_down) const {
  const auto found = silences_.find(host);
  // A segment of which no node knows may never have come.
  if (found == silences_.end() || (seen.reported.empty() && while_down.doubt != Doubt::kNone)) {
    return std::nullopt;
  }
  for (const Silence& silence : found->second) {
    if (segment < silence.segments.begin || segment >= silence.segments.end) continue;
    const bool gap_is_down = format_ > kFormatOf06 && while_down.outcome == kWhileDown;
    const std::optional<WhileDown> ruled = outcome_in(silence, host, segment, seen, gap_is_down);
    return ruled && while_down.outcome.cause == Cause::kOffAir ? while_down : ruled;
  }
  return std::nullopt;
}

bool LostHosts::may_have_played(std::uint32_t host, std::uint32_t segment) const {
  const auto found = silences_.find(host);
  if (found == silences_.end()) return false;
  const Silence& last = found->second.back();
  return last.is_still_fed && !last.is_final && segment >= last.segments.begin;
}

bool LostHosts::may_lack_a_batch(std::uint32_t host, std::uint32_t segment) const {
  const auto found = silences_.find(host);
  return format_ > kFormatOfFirstStandIns && found != silences_.end() &&
         std::ranges::any_of(found->second, [segment](const Silence& silence) {
           return silence.sealed.contains(segment) || silence.forgotten.contains(segment);
         });
}

std::set<std::uint32_t> LostHosts::awaited() const {
  std::set<std::uint32_t> hosts;
  for (const auto& [host, silences] : silences_) {
    if (!std::ranges::all_of(silences, &Silence::is_final)) hosts.insert(host);
  }
  return hosts;
}

std::set<std::uint32_t> LostHosts::owing(const SightingsOf& sightings_of) const {
  std::set<std::uint32_t> hosts;
  std::map<std::uint32_t, Sightings> seen;
  const auto is_settled = [&](std::uint32_t host, const Silence& silence) {
    if (!silence.is_final || !silence.follows_a_goodbye) return false;
    for (auto at = static_cast<std::uint32_t>(silence.segments.begin); at < silence.segments.end;
         ++at) {
      if (!seen.contains(at)) seen.emplace(at, sightings_of(at));
      if (!silence.explained.contains(at) && is_seen(host, silence.death, seen.at(at)))
        return false;
    }
    return true;
  };
  for (const auto& [host, silences] : silences_) {
    if (!std::ranges::all_of(silences, std::bind_front(is_settled, host))) hosts.insert(host);
  }
  return hosts;
}

namespace {

LostHosts::SightingsOf sightings_in(const ReportStore& store, RunId run) {
  return [&store, run](std::uint32_t segment) {
    Sightings seen;
    for (const Report& report : store.of_segment(run, segment)) {
      const auto content = unseal(report);
      if (const auto* batch = std::get_if<Batch>(&content)) seen.add(*batch);
      if (const auto* record = std::get_if<SendRecord>(&content)) seen.add(*record);
    }
    return seen;
  };
}

LostHosts lost_hosts_in(const ReportStore& store, const RunSettings& settings) {
  const Holdings holdings = store.holdings(settings.id);
  const std::vector<Incarnation> records = incarnations_in(store, settings.id);
  const std::vector<Gaps> gaps = find_gaps(settings, holdings, records);
  return {settings, holdings, records, gaps, sightings_in(store, settings.id)};
}

}  // namespace

std::set<std::uint32_t> hosts_awaited(const ReportStore& store, const RunSettings& settings) {
  return lost_hosts_in(store, settings).awaited();
}

std::set<std::uint32_t> hosts_that_owe(const ReportStore& store, const RunSettings& settings) {
  return lost_hosts_in(store, settings).owing(sightings_in(store, settings.id));
}

}  // namespace layercast::inline results
