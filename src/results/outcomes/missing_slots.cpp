#include "results/outcomes/missing_slots.h"

#include <algorithm>

namespace layercast::inline results {

Outcome attribute_missing_slots(std::span<Batch> batches, const TowersWord& towers,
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

RangeSet unheard_slots(std::span<const Batch> batches, std::uint32_t budget) {
  RangeSet slots({0, budget});
  for (const Batch& batch : batches) slots = slots.shared_with(batch.missing_slots);
  return slots;
}

RangeSet unwitnessed_slots(std::span<const Batch> batches, std::uint32_t budget) {
  RangeSet slots({0, budget});
  for (const Batch& batch : batches) {
    if (!batch.lagged) slots = slots.shared_with(batch.missing_slots);
  }
  return slots;
}

void mark_off_air(Batch& batch) {
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.cause == Cause::kFeed) outcome.cause = Cause::kOffAir;
  }
}

}  // namespace layercast::inline results
