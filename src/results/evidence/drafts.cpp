#include "results/evidence/drafts.h"

#include <algorithm>
#include <set>
#include <utility>

namespace layercast::inline results {

void settle_drafts(std::vector<Batch>& batches) {
  if (std::ranges::none_of(batches, &Batch::is_draft)) return;
  std::set<std::pair<std::uint32_t, IncarnationId>> sealed;
  for (const Batch& batch : batches) {
    if (!batch.is_draft) sealed.emplace(batch.host, batch.incarnation);
  }
  std::erase_if(batches, [&](const Batch& batch) {
    return batch.is_draft && sealed.contains({batch.host, batch.incarnation});
  });
  for (Batch& batch : batches) {
    if (!batch.is_draft) continue;
    for (Outcome& outcome : batch.outcomes) {
      if (outcome.cause != Cause::kMissed || outcome.absent != Absence::kPresent) continue;
      outcome.cause = Cause::kInDoubt;
      batch.doubt = Doubt::kUnsealed;
    }
  }
}

}  // namespace layercast::inline results
