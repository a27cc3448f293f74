#include "results/outcomes/missing_slots.h"

namespace layercast::inline results {

void attribute_missing_slots(std::span<Batch> batches, const RangeSet& sent) {
  RangeSet unwitnessed;
  for (const Batch& batch : batches) unwitnessed.add(batch.missing_slots);
  RangeSet unheard = unwitnessed.without(sent);
  for (const Batch& batch : batches) {
    unheard = unheard.shared_with(batch.missing_slots);
    if (!batch.lagged) unwitnessed = unwitnessed.shared_with(batch.missing_slots);
  }

  for (Batch& batch : batches) {
    if (batch.missing_slots.empty()) continue;
    const RangeSet in_doubt = batch.missing_slots.shared_with(unwitnessed);
    if (batch.cut_off && (batch.alone ? unheard : in_doubt).empty()) {
      mark_cut_off(batch);
    } else if (!in_doubt.without(sent).empty()) {
      mark_off_air(batch);
    }
  }
}

void mark_off_air(Batch& batch) {
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.cause == Cause::kFeed) outcome.cause = Cause::kOffAir;
  }
}

void mark_cut_off(Batch& batch) {
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.absent == Absence::kPresent) outcome.absent = Absence::kCutOff;
  }
}

}  // namespace layercast::inline results
