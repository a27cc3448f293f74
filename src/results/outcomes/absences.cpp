#include "results/outcomes/absences.h"

#include <algorithm>

namespace layercast::inline results {

Absences::Absences(const RunSettings& settings, const Holdings& holdings,
                   std::span<const Incarnation> records)
    : settings_(settings),
      gaps_(find_gaps(settings, holdings, records)),
      accounted_(segments_accounted_for(settings, holdings, records)) {
  for (const Gaps& gaps : gaps_) {
    down_.add(gaps.down);
    down_.add(gaps.in_doubt);
  }
  for (const auto& [writer, held] : holdings) {
    const RangeSet segments = held.shared_with(RangeSet({0, settings.scenario.segments}));
    if (segments.empty()) continue;
    recorded_ = std::max<std::uint32_t>(recorded_, segments.ranges().back().end);
  }
  for (const Incarnation& record : records) {
    if (record.mark && !record.mark->frozen.empty()) frozen_.push_back(record);
  }
}

WhileDown Absences::weigh(std::uint32_t segment, std::span<Batch> batches,
                          const Towers& towers) const {
  for (const Incarnation& record : frozen_) {
    const Incarnation::Mark& mark = *record.mark;
    if (segment < mark.frozen.begin || mark.frozen.end <= segment) continue;
    for (Batch& batch : batches) {
      if (batch.host == record.host && batch.incarnation == mark.of)
        batch.mark_absent(Absence::kPaused);
    }
  }
  TowersWord word = towers(segment);
  word.is_complete = accounted_.contains(segment);
  if (down_.contains(segment)) {
    const std::uint32_t later = witness_of_batches(settings_.scenario, segment);
    word.storing_when_due = towers(std::min(later + 1, std::max(recorded_, 1U)) - 1).storing != 0;
  }
  return attribute_missing_slots(batches, word, settings_.scenario.budget);
}

}  // namespace layercast::inline results
