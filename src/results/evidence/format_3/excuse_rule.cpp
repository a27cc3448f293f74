#include "results/evidence/format_3/excuse_rule.h"

#include <algorithm>

namespace layercast::inline results {

Outcome apply_excuse_rule(std::span<Batch> batches, const TowersWord& towers,
                          std::uint32_t budget) {
  const auto is_proven = [&](const Batch& batch, Excuse cut) {
    return batch.excuse == cut && (batch.collectors & towers.collectors) != 0;
  };
  const auto was_away = [&](const Batch& batch) {
    return batch.excuse == Excuse::kPause || is_proven(batch, Excuse::kCut);
  };
  const RangeSet unheard = unheard_slots(batches, budget);
  const RangeSet unwitnessed = unwitnessed_slots(batches, budget);
  const bool vouched_for = unheard.without(towers.sent).empty();
  const bool aired = unheard.empty() || (vouched_for && std::ranges::all_of(batches, was_away));

  for (Batch& batch : batches) {
    if (batch.missing_slots.empty()) continue;
    const RangeSet in_doubt = batch.missing_slots.shared_with(unwitnessed);
    if (was_away(batch) ? aired : is_proven(batch, Excuse::kCutWithRelays) && in_doubt.empty()) {
      batch.mark_absent(batch.excuse == Excuse::kPause ? Absence::kPaused : Absence::kCutOff);
      continue;
    }
    for (Outcome& outcome : batch.outcomes) outcome.absent = Absence::kPresent;
    if (!in_doubt.without(towers.sent).empty()) mark_off_air(batch);
  }
  return aired ? kWhileDown : Outcome{0, vouched_for ? Cause::kFeed : Cause::kOffAir};
}

}  // namespace layercast::inline results
