#include "results/evidence/format_2/cut_rule.h"

#include "results/evidence/missing_slots.h"

namespace layercast::inline results {

void apply_cut_rule(std::span<Batch> batches, const RangeSet& sent, std::uint32_t budget) {
  const RangeSet unsent = unheard_slots(batches, budget).without(sent);
  const RangeSet unwitnessed = unwitnessed_slots(batches, budget);
  for (Batch& batch : batches) {
    if (batch.missing_slots.empty()) continue;
    const RangeSet in_doubt = batch.missing_slots.shared_with(unwitnessed);
    if (batch.excuse != Excuse::kNone &&
        (batch.excuse == Excuse::kCut ? unsent : in_doubt).empty()) {
      batch.mark_absent(Absence::kCutOff);
    } else if (!in_doubt.without(sent).empty()) {
      mark_off_air(batch);
    }
  }
}

}  // namespace layercast::inline results
