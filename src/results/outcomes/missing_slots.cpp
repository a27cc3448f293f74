#include "results/outcomes/missing_slots.h"

namespace layercast::inline results {

void attribute_missing_slots(std::span<Batch> batches, const RangeSet& sent) {
  RangeSet unvouched;
  for (const Batch& batch : batches) unvouched.add(batch.missing_slots.without(sent));
  RangeSet unheard = unvouched;
  for (const Batch& batch : batches) {
    unheard = unheard.shared_with(batch.missing_slots);
    if (!batch.lagged) unvouched = unvouched.shared_with(batch.missing_slots);
  }

  for (Batch& batch : batches) {
    if (batch.cut_off && !batch.missing_slots.empty() && unheard.empty()) {
      mark_cut_off(batch);
    } else if (!batch.missing_slots.shared_with(unvouched).empty()) {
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
