#include "results/outcomes/precedence.h"

#include <tuple>

namespace layercast::inline results {

Standing standing_of(const Batch& batch, std::uint32_t seat) {
  const Outcome outcome = batch.outcomes[seat];
  if (outcome.absent != Absence::kPresent) {
    return outcome.layer > 0 ? Standing::kAbsentWithALayer : Standing::kAbsent;
  }
  const bool had_the_block = batch.missing_slots.empty() && !batch.stands_for_a_gap;
  switch (outcome.cause) {
    case Cause::kNone:
    case Cause::kLoss:
    case Cause::kRank:
      return Standing::kSure;
    case Cause::kFailed:  // With the whole block, it may have met no corrupted packet.
      if (!had_the_block) break;
      return batch.crashed_seats.contains(seat) ? Standing::kSpent : Standing::kSure;
    case Cause::kMissed:
      if (!had_the_block) break;
      return Standing::kSpent;
    case Cause::kInDoubt:
      return batch.unconfirmed_hits.contains(seat) ? Standing::kUnconfirmed : Standing::kInDoubt;
    case Cause::kFeed:
    case Cause::kOffAir:
      break;
  }
  return Standing::kUntried;
}

bool goes_before(const Batch& one, const Batch& other, std::uint32_t seat) {
  const auto place = [seat](const Batch& batch) {
    const Outcome outcome = batch.outcomes[seat];
    return std::tuple(standing_of(batch, seat), outcome.layer, outcome.cause, outcome.absent,
                      batch.incarnation);
  };
  return place(one) < place(other);
}

}  // namespace layercast::inline results
