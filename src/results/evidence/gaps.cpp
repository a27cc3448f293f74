#include "results/evidence/gaps.h"

#include <algorithm>
#include <set>

#include "results/format/envelope.h"
#include "results/format/lead.h"

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;

// A host that lives this long after a segment's turn has sealed it or owes it, even if its disk
// hangs.
constexpr Duration kTurnToTrace = 750ms;

// The first segment that began `later` than a host's death, if it had got no further than `next`.
std::uint32_t first_after_death(const Scenario& scenario, std::uint32_t next, Duration later = {}) {
  const SegmentTimes times = scenario.times();
  const Duration turn_ends = std::min(times.deadline(next), times.block_end(next + 1));
  return (turn_ends + kTurnToTrace + later) / times.frame_length() + 1;
}

// All that is known of one host's or tower's incarnations.
struct History {
  std::map<IncarnationId, RangeSet> batches;
  std::map<IncarnationId, Incarnation> records;
  std::vector<Incarnation> marks;
  RangeSet unsaved;  // By its parents' word.
  // What it may have sealed next, as long as a parent lived that never said how the trouble ended.
  RangeSet unwatched;
  std::vector<Holdup> holdups;  // By the towers' word.

  // A host hands each block to its receivers as it opens, so no phone can have played these.
  RangeSet hung_through(const Scenario& scenario) const {
    const SegmentTimes times = scenario.times();
    RangeSet segments;
    for (const Holdup& holdup : holdups) {
      for (auto segment = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
               holdup.from / times.frame_length() - 1, 0, scenario.segments));
           segment < scenario.segments && times.deadline(segment) <= holdup.to; ++segment) {
        if (times.opening(segment) >= holdup.from) segments.add(Range::only(segment));
      }
    }
    return segments;
  }

  RangeSet batches_of(IncarnationId id) const {
    return batches.contains(id) ? batches.at(id) : RangeSet();
  }

  bool has_batch_in(IncarnationId id, Range segments) const {
    return !batches_of(id).shared_with(RangeSet(segments)).empty();
  }

  // The incarnation, and those that had its disk before it.
  std::set<IncarnationId> lineage_of(IncarnationId id) const {
    std::set<IncarnationId> lineage;
    while (lineage.insert(id).second && records.contains(id) && records.at(id).previous) {
      id = records.at(id).previous->id;
    }
    return lineage;
  }

  // The predecessor's last batches may have got further than its word of them.
  Range gap_before(const Incarnation& record) const {
    const IncarnationId predecessor = record.previous->id;
    Range gap{record.previous->next_segment, record.first_segment};
    const RangeSet held = batches_of(predecessor);
    for (const Range range : held.ranges()) {
      if (range.begin > gap.begin || range.end <= gap.begin) continue;
      gap.begin = std::min(range.end, gap.begin + records.at(predecessor).leeway);
      break;
    }
    return gap;
  }

  // Whether the host's disk was right that nothing ran before `record` in this gap. A rewound
  // disk gives itself away by a later batch of the predecessor, or by an incarnation in between.
  // One that never learnt the run has left only a mark.
  bool bears_out(const Incarnation& record, Range gap) const {
    const IncarnationId predecessor = record.previous->id;
    if (has_batch_in(predecessor, {gap.begin, kIncarnationRecord})) return false;

    const std::set<IncarnationId> lineage = lineage_of(record.id);
    const auto ran_in_gap = [&](const auto& entry) { return has_batch_in(entry.first, gap); };
    // A copy that has missed a whole process cannot say how that one ended.
    const std::uint64_t known_until =
        record.previous->is_from_a_copy ? records.at(predecessor).first_segment + 1 : gap.begin;
    const auto began_in_gap = [&](const auto& entry) {
      const std::uint32_t first = entry.second.first_segment;
      return std::min(known_until, gap.begin) <= first && first < gap.end &&
             !lineage.contains(entry.first);
    };
    // A copy takes the place of the predecessor's own files, so it comes after whoever found those.
    const auto marks_gap = [&](const Incarnation& one) {
      return one.previous && one.previous->id == predecessor && one.mark->of != record.id &&
             (record.previous->is_from_a_copy || !one.previous->is_from_a_copy) &&
             !has_batch_in(one.mark->of, {0, kIncarnationRecord});
    };
    return std::ranges::none_of(batches, ran_in_gap) &&
           std::ranges::none_of(records, began_in_gap) && std::ranges::none_of(marks, marks_gap);
  }

  // A predecessor's failed feed says nothing of the blocks that began after its death, nor
  // a successor's of those that the predecessor had.
  RangeSet unfed_in(const Incarnation& record, Range gap, const Scenario& scenario) const {
    RangeSet unfed = feed_failures_of(record.previous->id, marks);
    unfed.remove({first_after_death(scenario, gap.begin), kIncarnationRecord});
    const RangeSet of_successors =
        record.previous->had_stray_successor ? RangeSet(gap) : feed_failures_of(record.id, marks);
    unfed.add(of_successors.without(RangeSet(record.previous->fed)));
    return unfed.shared_with(RangeSet(gap));
  }

  // A host that is cut off looks dead to the others, and plays on from the slots that it holds. A
  // copy of its files from before then knows nothing of that.
  bool may_have_played_on(const Incarnation::Previous& previous) const {
    const auto is_its_goodbye = [&](const Incarnation& one) {
      const std::optional<Incarnation::Previous>& end = one.mark->end;
      return end && end->id == previous.id && end->death == Death::kKilled &&
             end->next_segment <= previous.next_segment;
    };
    return previous.is_from_a_copy && std::ranges::none_of(marks, is_its_goodbye);
  }

  RangeSet unsealed() const {
    RangeSet segments;
    for (const auto& [id, record] : records) {
      if (record.previous) segments.add(record.previous->unsealed);
    }
    return segments;
  }

  // The segments from its first to where a successor says that it ended.
  RangeSet term_of(const Incarnation& record) const {
    std::optional<std::uint32_t> end;
    for (const auto& [id, other] : records) {
      if (!other.previous || other.previous->id != record.id) continue;
      end = std::max(end.value_or(0), other.previous->next_segment);
    }
    return RangeSet({record.first_segment, end.value_or(kIncarnationRecord)});
  }
};

// A tower reports a segment before any host can seal it. Hosts seal it at about the same time.
Range segments_watched(const Incarnation& record, const History& parent) {
  const Incarnation::Unsaved& unsaved = *record.unsaved;
  const IncarnationId watcher = *unsaved.watcher;
  const RangeSet held = parent.batches_of(watcher).shared_with(RangeSet({0, kIncarnationRecord}));
  const std::uint64_t reported = held.empty() ? 0 : held.ranges().back().end;
  const std::uint32_t leeway =
      parent.records.contains(watcher) ? parent.records.at(watcher).leeway : 0;
  return {unsaved.segments.end, std::max(reported, unsaved.segments.end) + leeway};
}

std::map<std::uint32_t, History> histories_in(const Holdings& holdings,
                                              std::span<const Incarnation> records) {
  std::map<std::uint32_t, History> histories;
  for (const auto& [writer, held] : holdings) histories[writer.first].batches[writer.second] = held;
  std::set<std::uint64_t> ended;
  for (const Incarnation& record : records) {
    if (record.unsaved) {
      if (!record.unsaved->watcher) ended.insert(record.unsaved->id);
      histories[record.unsaved->host].unsaved.add(record.unsaved->segments);
    } else if (record.mark) {
      histories[record.host].marks.push_back(record);
      if (const auto& holdup = record.mark->holdup; holdup && record.host >= kFirstTowerWriter) {
        histories[holdup->host].holdups.push_back(*holdup);
      }
    } else {
      histories[record.host].records[record.id] = record;
    }
  }
  for (const Incarnation& record : records) {
    if (!record.unsaved || ended.contains(record.unsaved->id)) continue;
    histories[record.unsaved->host].unwatched.add(segments_watched(record, histories[record.host]));
  }
  return histories;
}

Gaps gaps_in(const History& history, const RunSettings& settings) {
  const Scenario& scenario = settings.scenario;
  RangeSet lacking({0, scenario.segments});
  for (const auto& [id, held] : history.batches) lacking = lacking.without(held);

  std::map<Death, RangeSet> after;
  RangeSet unfed;
  RangeSet unplayed;
  const RangeSet hung = history.hung_through(scenario);
  for (const auto& [id, record] : history.records) {
    if (!record.previous || !history.records.contains(record.previous->id)) continue;
    const Range gap = history.gap_before(record);
    if (gap.empty() || !history.bears_out(record, gap)) continue;
    after[record.previous->death].add(gap);
    after[Death::kFailed].add(hung.shared_with(RangeSet(gap)));
    unfed.add(history.unfed_in(record, gap, scenario));
    RangeSet proven(gap);
    if (history.may_have_played_on(*record.previous)) {
      proven.remove({0, first_after_death(scenario, gap.begin, kLead + settings.head_start())});
    }
    unplayed.add(proven);
  }
  Gaps gaps{.unreported = lacking};
  for (const auto& [death, set] :
       {std::pair(Death::kFailed, &gaps.failed), std::pair(Death::kInDoubt, &gaps.in_doubt),
        std::pair(Death::kKilled, &gaps.down)}) {
    *set = gaps.unreported.shared_with(after[death]).without(history.unsaved);
    gaps.unreported = gaps.unreported.without(*set);
  }
  gaps.unfed = gaps.down.shared_with(unfed);
  gaps.unwatched = gaps.down.without(unfed).shared_with(history.unwatched);
  gaps.down = gaps.down.without(unfed).without(history.unwatched);
  gaps.after_a_copy = gaps.down.without(unplayed);
  gaps.down = gaps.down.shared_with(unplayed);
  gaps.unsealed = gaps.unreported.shared_with(history.unsealed());
  gaps.unreported = gaps.unreported.without(gaps.unsealed);
  return gaps;
}

// A tower that is killed leaves segments without a record, and its next start on that disk shows
// why. That will not do for the last of `segments`, since collectors lose their latest reports
// first, and the tower's disk may have gone back with theirs.
bool may_lack_records_of_towers(Range segments, const Holdings& holdings,
                                std::span<const Incarnation> records) {
  RangeSet lacking(segments);
  for (const auto& [writer, held] : holdings) {
    if (writer.first >= kFirstTowerWriter) lacking = lacking.without(held);
  }
  if (lacking.contains(segments.end - 1)) return true;
  for (const auto& [writer, history] : histories_in(holdings, records)) {
    if (writer < kFirstTowerWriter) continue;
    for (const auto& [id, record] : history.records) {
      if (!record.previous || !history.records.contains(record.previous->id)) continue;
      const Range since{history.records.at(record.previous->id).first_segment,
                        record.first_segment};
      if (!since.empty()) lacking.remove(since);
    }
  }
  return !lacking.empty();
}

// Those whose time a tower had lived through when it made the last of these records. It records a
// segment up to the lead before that ends.
RangeSet lived_through(Range recorded, const RunSettings& settings) {
  const Scenario& scenario = settings.scenario;
  if (recorded.end >= scenario.segments) return RangeSet(recorded);
  const std::uint64_t ahead = (kLead + settings.head_start()) / scenario.times().frame_length();
  return RangeSet({recorded.begin, recorded.end - std::min(recorded.size(), ahead)});
}

// One tower has reported that it ran in them, or both have said all that they will of that time.
RangeSet segments_witnessed(const RunSettings& settings, const Holdings& holdings,
                            std::span<const Incarnation> records) {
  const RangeSet all({0, settings.scenario.segments});
  RangeSet witnessed;
  RangeSet told_by_both = all;
  for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
    RangeSet recorded;
    for (const auto& [writer, held] : holdings) {
      if (writer.first == kFirstTowerWriter + tower) recorded.add(held.shared_with(all));
    }
    for (const Range range : recorded.ranges()) witnessed.add(lived_through(range, settings));
    std::uint64_t reach = recorded.empty() ? 0 : recorded.ranges().back().end;
    for (const Incarnation& record : records) {
      if (record.host != kFirstTowerWriter + tower) continue;
      reach = std::max<std::uint64_t>(reach, record.first_segment);
    }
    told_by_both = told_by_both.shared_with(lived_through({0, reach}, settings));
  }
  witnessed.add(told_by_both);
  return witnessed;
}

}  // namespace

RangeSet feed_failures_of(IncarnationId id, std::span<const Incarnation> records) {
  std::map<std::uint32_t, Range> shortest;
  for (const Incarnation& one : records) {
    if (!one.mark || one.mark->of != id || !one.mark->feed_failure) continue;
    const Incarnation::Mark::FeedFailure& failure = *one.mark->feed_failure;
    Range& segments = shortest.try_emplace(failure.number, failure.segments).first->second;
    segments.end = std::min(segments.end, failure.segments.end);
  }
  RangeSet segments;
  for (const auto& [number, range] : shortest) segments.add(range);
  return segments;
}

std::vector<Incarnation> incarnations_in(const ReportStore& store, RunId run) {
  std::vector<Incarnation> records;
  for (const Report& report : store.of_segment(run, kIncarnationRecord)) {
    records.push_back(std::get<Incarnation>(unseal(report)));
  }
  return records;
}

bool tells_of_forgetting(const Incarnation& record) {
  return record.unsaved &&
         (record.unsaved->host == kEveryHost || record.unsaved->host == kSupervisorWriter);
}

Forgotten find_forgotten(const Holdings& holdings, std::span<const Incarnation> records) {
  Forgotten forgotten;
  for (const Incarnation& record : records) {
    if (!tells_of_forgetting(record)) continue;
    const Incarnation::Unsaved& lost = *record.unsaved;
    const auto held = lost.watcher ? holdings.find({record.host, *lost.watcher}) : holdings.end();
    if (held != holdings.end() && held->second.contains(lost.segments.end - 1)) continue;
    const bool is_a_towers = record.host >= kFirstTowerWriter;
    if (lost.host == kEveryHost) {
      (is_a_towers ? forgotten.of_towers : forgotten.of_hosts).add(lost.segments);
    } else if (is_a_towers || may_lack_records_of_towers(lost.segments, holdings, records)) {
      // A host may have met one collector that lagged. Towers that kept their records know better.
      forgotten.of_supervisors.add(lost.segments);
    }
  }
  return forgotten;
}

std::vector<Gaps> find_gaps(const RunSettings& settings, const Holdings& holdings,
                            std::span<const Incarnation> records) {
  std::map<std::uint32_t, History> histories = histories_in(holdings, records);
  std::vector<Gaps> gaps;
  gaps.reserve(settings.hosts);
  const RangeSet forgotten = find_forgotten(holdings, records).of_towers;
  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    histories[host].unwatched.add(forgotten);
    // A host with no phones has nothing to report.
    const bool seated = settings.assignment().seats(host) > 0;
    gaps.push_back(seated ? gaps_in(histories[host], settings) : Gaps());
  }
  return gaps;
}

RangeSet segments_accounted_for(const RunSettings& settings, const Holdings& holdings,
                                std::span<const Incarnation> records) {
  std::map<std::uint32_t, History> histories = histories_in(holdings, records);
  RangeSet accounted({0, settings.scenario.segments});
  for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
    const History& history = histories[kFirstTowerWriter + tower];
    accounted = accounted.without(gaps_in(history, settings).unreported);
    for (const auto& [id, record] : history.records) {
      accounted = accounted.without(history.term_of(record).without(history.batches_of(id)));
    }
  }
  return accounted;
}

std::map<std::uint32_t, RangeSet> unreported_segments(const ReportStore& store,
                                                      const RunSettings& settings) {
  const Holdings holdings = store.holdings(settings.id);
  const std::vector<Incarnation> records = incarnations_in(store, settings.id);
  const std::vector<Gaps> gaps = find_gaps(settings, holdings, records);
  std::map<std::uint32_t, RangeSet> unreported;
  for (std::uint32_t host = 0; host < gaps.size(); ++host) {
    if (!gaps[host].unreported.empty()) unreported[host] = gaps[host].unreported;
  }
  return unreported;
}

std::map<std::uint32_t, RangeSet> unwitnessed_gaps(const RunSettings& settings,
                                                   const Holdings& holdings,
                                                   std::span<const Incarnation> records) {
  const RangeSet all({0, settings.scenario.segments});
  const RangeSet beyond = all.without(segments_witnessed(settings, holdings, records));
  if (beyond.empty()) return {};
  std::vector<RangeSet> reported(settings.hosts);
  for (const auto& [writer, held] : holdings) {
    if (writer.first < settings.hosts) reported[writer.first].add(held);
  }
  std::map<std::uint32_t, RangeSet> gaps;
  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    RangeSet own = beyond.without(reported[host]);
    if (settings.assignment().seats(host) > 0 && !own.empty()) gaps[host] = std::move(own);
  }
  return gaps;
}

bool awaits_stand_ins(const Holdings& holdings, const RunSettings& settings) {
  if (!settings.stand_ins) return false;
  std::map<std::uint32_t, bool> has_finished;
  for (const auto& [writer, held] : holdings) {
    if (writer.first < kSupervisorWriter && settings.assignment().seats(writer.first) == 0) {
      has_finished[writer.first] |= held.contains(settings.scenario.segments - 1);
    }
  }
  return std::ranges::any_of(has_finished, [](const auto& host) { return !host.second; });
}

bool has_last_word_of_a_tower(const ReportStore& store, const RunSettings& settings) {
  const std::uint32_t segments = settings.scenario.segments;
  const Holdings holdings = store.holdings(settings.id);
  for (const auto& [writer, held] : holdings) {
    if (writer.first >= kFirstTowerWriter && held.contains(segments - 1)) return true;
  }
  std::vector<Incarnation> records;
  for (const Report& report : store.of_segment(settings.id, kIncarnationRecord)) {
    const Incarnation& record = records.emplace_back(std::get<Incarnation>(unseal(report)));
    if (format_of(report) < kOldestFormatOfTodaysRule ||
        (record.host >= kFirstTowerWriter && record.first_segment >= segments)) {
      return true;
    }
  }
  return find_forgotten(holdings, records).of_towers.contains(segments - 1) &&
         std::ranges::all_of(find_gaps(settings, holdings, records),
                             [](const Gaps& gaps) { return gaps.unwatched.empty(); });
}

}  // namespace layercast::inline results
