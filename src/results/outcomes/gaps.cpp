#include "results/outcomes/gaps.h"

#include <algorithm>
#include <set>

namespace layercast::inline results {
namespace {

// All that is known of one host's incarnations.
struct History {
  std::map<IncarnationId, RangeSet> batches;
  std::map<IncarnationId, Incarnation> records;

  bool has_batch_in(IncarnationId id, Range segments) const {
    const auto found = batches.find(id);
    return found != batches.end() && !found->second.shared_with(RangeSet(segments)).empty();
  }

  // The incarnation, and those that had its disk before it.
  std::set<IncarnationId> lineage_of(IncarnationId id) const {
    std::set<IncarnationId> lineage;
    while (lineage.insert(id).second && records.contains(id) && records.at(id).previous) {
      id = records.at(id).previous->id;
    }
    return lineage;
  }

  // Whether the host's disk was right that nothing ran before `record` in this gap. A rewound
  // disk gives itself away by a later batch of the predecessor, or by an incarnation in between.
  bool bears_out(const Incarnation& record, Range gap) const {
    const IncarnationId predecessor = record.previous->id;
    if (!records.contains(predecessor)) return false;
    if (has_batch_in(predecessor, {gap.begin, kIncarnationRecord})) return false;

    const std::set<IncarnationId> lineage = lineage_of(record.id);
    const auto ran_in_gap = [&](const auto& entry) { return has_batch_in(entry.first, gap); };
    const auto began_in_gap = [&](const auto& entry) {
      const std::uint32_t first = entry.second.first_segment;
      return gap.begin <= first && first < gap.end && !lineage.contains(entry.first);
    };
    return std::ranges::none_of(batches, ran_in_gap) && std::ranges::none_of(records, began_in_gap);
  }
};

Gaps gaps_in(const History& history, std::uint32_t segments) {
  RangeSet lacking({0, segments});
  for (const auto& [id, held] : history.batches) lacking = lacking.without(held);

  RangeSet down;
  RangeSet failed;
  for (const auto& [id, record] : history.records) {
    if (!record.previous) continue;
    const Range gap{record.previous->next_segment, record.first_segment};
    if (gap.empty() || !history.bears_out(record, gap)) continue;
    (record.previous->failed ? failed : down).add(gap);
  }
  return {.down = lacking.shared_with(down).without(failed),
          .failed = lacking.shared_with(failed),
          .unreported = lacking.without(down).without(failed)};
}

}  // namespace

std::vector<Gaps> find_gaps(const RunSettings& settings, const Holdings& holdings,
                            std::span<const Incarnation> records) {
  std::map<std::uint32_t, History> histories;
  for (const auto& [writer, held] : holdings) histories[writer.first].batches[writer.second] = held;
  for (const Incarnation& record : records) histories[record.host].records[record.id] = record;

  std::vector<Gaps> gaps;
  gaps.reserve(settings.hosts);
  for (std::uint32_t host = 0; host < settings.hosts; ++host) {
    // A host with no phones has nothing to report.
    const bool seated = settings.assignment().seats(host) > 0;
    gaps.push_back(gaps_in(histories[host], seated ? settings.scenario.segments : 0));
  }
  return gaps;
}

std::map<std::uint32_t, RangeSet> unreported_segments(const ReportStore& store,
                                                      const RunSettings& settings) {
  const Holdings holdings = store.holdings(settings.id);
  std::vector<Incarnation> records;
  for (const Report& report : store.of_segment(settings.id, kIncarnationRecord)) {
    records.push_back(std::get<Incarnation>(unseal(report)));
  }
  const std::vector<Gaps> gaps = find_gaps(settings, holdings, records);
  std::map<std::uint32_t, RangeSet> unreported;
  for (std::uint32_t host = 0; host < gaps.size(); ++host) {
    if (!gaps[host].unreported.empty()) unreported[host] = gaps[host].unreported;
  }
  return unreported;
}

}  // namespace layercast::inline results
