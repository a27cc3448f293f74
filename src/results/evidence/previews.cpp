#include "results/evidence/previews.h"

#include <algorithm>
#include <utility>

#include "results/outcomes/merge.h"

namespace layercast::inline results {
namespace {

using Process = std::pair<std::uint32_t, IncarnationId>;

// Previews have gaps between their numbers, so they do not share the id of a process's marks.
IncarnationId id_of_previews(IncarnationId of) { return of + 1; }

// The segments whose blocks may still have been on air when the run was stopped. With a head start,
// phones have played slots that never went out.
RangeSet cut_off_the_air(const Scenario& scenario, std::span<const Incarnation> records) {
  const std::uint32_t on_air = 1 + divide_up(scenario.spread().ms, scenario.segment_ms);
  RangeSet segments;
  for (const Incarnation& record : records) {
    if (record.host < kFirstTowerWriter || !record.mark || !record.mark->ended_before) continue;
    const std::uint32_t end = *record.mark->ended_before;
    segments.add({end - std::min(end, on_air), end});
  }
  return segments;
}

}  // namespace

ReportKey key_of_preview(const ReportKey& batch) {
  return {batch.run, batch.host, id_of_previews(batch.incarnation), kFirstMark + batch.segment};
}

Report seal_preview(const Batch& batch) {
  Incarnation::Mark mark{
      .of = batch.incarnation,
      .preview = {{batch.segment, batch.outcomes, batch.guests, batch.plans_heard}}};
  return seal(Incarnation{.run = batch.run,
                          .host = batch.host,
                          .id = id_of_previews(batch.incarnation),
                          .mark = std::move(mark),
                          .number = batch.segment});
}

Incarnation::Mark withdrawal_of_previews(IncarnationId of, Range segments) {
  return {.of = id_of_previews(of), .frozen = segments};
}

Previews::Previews(const RunSettings& settings, std::span<const Incarnation> records) {
  if (!settings.stand_ins) return;
  std::map<Process, RangeSet> withdrawn;
  for (const Incarnation& record : records) {
    if (record.mark && !record.mark->frozen.empty()) {
      withdrawn[{record.host, record.mark->of}].add(record.mark->frozen);
    }
  }
  const RangeSet cut_short = cut_off_the_air(settings.scenario, records);
  for (const Incarnation& record : records) {
    if (!record.mark || !record.mark->preview) continue;
    const Incarnation::Mark::Preview& preview = *record.mark->preview;
    if (cut_short.contains(preview.segment)) continue;
    Batch batch{.run = record.run,
                .host = record.host,
                .incarnation = record.id,
                .segment = preview.segment,
                .outcomes = preview.outcomes,
                .plans_heard = preview.plans_heard,
                .guests = preview.guests};
    if (fits(batch, settings) && !withdrawn[{record.host, record.id}].contains(preview.segment)) {
      by_segment_.emplace(preview.segment, std::move(batch));
    }
  }
}

void Previews::add_to(std::vector<Batch>& batches, std::uint32_t segment) const {
  const auto [first, last] = by_segment_.equal_range(segment);
  for (auto entry = first; entry != last; ++entry) batches.push_back(entry->second);
}

}  // namespace layercast::inline results
