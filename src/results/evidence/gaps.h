// What it means that a host has no batch for a segment. A gap is never filled in by guesswork.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "core/base/ranges.h"
#include "core/scenario/run_settings.h"
#include "results/storage/report_store.h"

namespace layercast::inline results {

// In an Incarnation::Unsaved of a node which found that the collectors within its reach lacked its
// last acknowledged report. A tower names that report's incarnation as the watcher until all three
// have answered, and such a mark is void once the report turns up. The node makes the same mark
// of kSupervisorWriter, since no supervisor gives again what it has told.
inline constexpr std::uint32_t kEveryHost = 0xffffffff;

// The segments in which it proves no gap that collectors stored the reports of towers, or of hosts.
struct Forgotten {
  RangeSet of_towers;
  RangeSet of_hosts;
  // Those in which it proves nothing that no supervisor has told of a crash or a lifted fault.
  RangeSet of_supervisors;
};
bool tells_of_forgetting(const Incarnation& record);
Forgotten find_forgotten(const Holdings& holdings, std::span<const Incarnation> records);

// The run's segments for which one host has no batch. No segment is in two of the sets.
struct Gaps {
  // Between two chained incarnations that nothing contradicts, the first of which was killed...
  RangeSet down;
  // ...or ended by its own fault, or hung all through them...
  RangeSet failed;
  // ...or may have done either...
  RangeSet in_doubt;
  // ...or was killed, but the feed had failed the host and may have lost them anyway...
  RangeSet unfed;
  // ...or may have sealed them, if its disk was rewound or hung. A parent that would know is gone,
  // or the collectors have lost their reports.
  RangeSet unwatched;
  // ...or may have played them since the copy of its files on which it came back.
  RangeSet after_a_copy;
  // Played, with a phone that had missed or was not done, and cut short before the seal.
  RangeSet unsealed;
  // All others. A batch may yet come, or may be lost with its disk: see lost_hosts.h.
  RangeSet unreported;
};

// For each host. `records` are the incarnations among the holdings.
std::vector<Gaps> find_gaps(const RunSettings& settings, const Holdings& holdings,
                            std::span<const Incarnation> records);

// By that incarnation's marks: see Incarnation::Mark::FeedFailure.
RangeSet feed_failures_of(IncarnationId id, std::span<const Incarnation> records);

// With their marks.
std::vector<Incarnation> incarnations_in(const ReportStore& store, RunId run);

// The segments of which the holdings show all that either tower sent: each tower has a record of
// it from every incarnation that can have sent any of it, or was down.
RangeSet segments_accounted_for(const RunSettings& settings, const Holdings& holdings,
                                std::span<const Incarnation> records);

// The hosts that have unreported segments in the store, and which. It reads no batch, so it is
// cheap enough to ask again and again.
std::map<std::uint32_t, RangeSet> unreported_segments(const ReportStore& store,
                                                      const RunSettings& settings);

// By host, the segments for which it has no batch, and to whose end no tower's reports reach. Only
// a tower can tell that such a host hung, or had sealed more.
std::map<std::uint32_t, RangeSet> unwitnessed_gaps(const RunSettings& settings,
                                                   const Holdings& holdings,
                                                   std::span<const Incarnation> records);

// Whether a host with no phones of its own has begun to report, and not the last segment. It owes
// nothing, but may have played others' phones.
bool awaits_stand_ins(const Holdings& holdings, const RunSettings& settings);

// Whether some tower has said all that it will: the store has its record of the last segment, or of
// a start after that. Until then, absences may lack their proof. The towers of earlier releases
// owed no such record, and one that is withheld counts unless a gap is in doubt for that.
bool has_last_word_of_a_tower(const ReportStore& store, const RunSettings& settings);

}  // namespace layercast::inline results
