#include "results/outcomes/precedence.h"

#include <tuple>

namespace layercast::inline results {
namespace {

bool was_begun(const Batch& batch, std::uint32_t seat) {
  return batch.unplayed_places.empty() ||
         !batch.unplayed_places.contains(HandoverOrder(batch.outcomes.size()).place_of(seat));
}

Standing standing_of(const Batch& batch, std::uint32_t seat) {
  const Outcome outcome = batch.outcomes[seat];
  if (outcome.absent != Absence::kPresent) {
    return outcome.layer > 0 ? Standing::kAbsentWithALayer : Standing::kAbsent;
  }
  if (outcome.cause != Cause::kInDoubt && !batch.stands_for_a_gap &&
      batch.late_seats.contains(seat)) {
    return Standing::kSpent;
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
      if (!had_the_block || !was_begun(batch, seat)) break;
      return Standing::kSpent;
    case Cause::kInDoubt:
      return batch.unconfirmed_hits.contains(seat) ? Standing::kUnconfirmed : Standing::kInDoubt;
    case Cause::kFeed:
    case Cause::kOffAir:
      break;
  }
  return Standing::kUntried;
}

}  // namespace

void note_late_tries(Batch& batch) {
  for (std::uint32_t seat = 0; seat < batch.outcomes.size(); ++seat) {
    const Outcome outcome = batch.outcomes[seat];
    if (outcome.cause != Cause::kMissed || outcome.absent != Absence::kPresent) continue;
    if (was_begun(batch, seat)) batch.late_seats.add(Range::only(seat));
  }
}

Contender home_contender(const Batch& batch, std::uint32_t seat) {
  return {standing_of(batch, seat), batch.outcomes[seat], false, batch.host,
          batch.incarnation,        batch.format};
}

Contender guest_contender(std::uint32_t host, IncarnationId incarnation, Outcome outcome,
                          bool has_crashed, int format) {
  const bool is_sure = outcome.cause != Cause::kMissed && !has_crashed;
  return {is_sure ? Standing::kSure : Standing::kUntried, outcome, true, host, incarnation, format};
}

bool goes_before(const Contender& one, const Contender& other) {
  const auto place = [](const Contender& its) {
    const bool is_new = its.format > kFormatOfFirstStandIns;
    const bool gives_way = is_new && its.standing == Standing::kSure && its.is_guest;
    const int layer = its.outcome.layer;
    return std::tuple(its.standing, gives_way,
                      is_new && its.standing == Standing::kUntried ? -layer : layer, its.is_guest,
                      its.host, its.outcome.cause, its.outcome.absent, its.incarnation);
  };
  return place(one) < place(other);
}

bool contradict(const Contender& one, const Contender& other) {
  const auto is_exact = [](const Contender& its) {
    return its.format > kFormatOfFirstStandIns && its.standing == Standing::kSure &&
           its.outcome.cause < Cause::kFailed;
  };
  return one.outcome.layer != other.outcome.layer && is_exact(one) && is_exact(other);
}

}  // namespace layercast::inline results
