#include "results/evidence/missing_slots.h"

#include <algorithm>

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;

// A batch is sealed 0.25 s after its turn, and waits 0.5 s for its disk. A tower's record tells of
// the collectors until 0.5 s before its block opens.
constexpr Duration kTurnToWitness = 1250ms;

bool is_alone(const Batch& batch) {
  return batch.excuse != Excuse::kNone && batch.excuse != Excuse::kCutWithRelays;
}

Absence absence_for(Excuse excuse) {
  if (excuse == Excuse::kPause) return Absence::kPaused;
  return excuse == Excuse::kDown ? Absence::kDown : Absence::kCutOff;
}

// Of every phone that lacked slots or time.
void blame(Batch& batch, Cause cause) {
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.cause == Cause::kFeed || outcome.cause == Cause::kMissed ||
        outcome.cause == Cause::kInDoubt) {
      outcome.cause = cause;
    }
  }
}

// The slots that no host had, or might have had but for its own absence, of those in no rack's cut.
RangeSet lacked_outside_racks(std::span<const Batch> batches, const TowersWord& towers,
                              std::uint32_t budget) {
  const bool heeds_only_pauses = towers.format <= kFormatOf06;
  const bool any_listened = std::ranges::count(batches, Excuse::kNone, &Batch::excuse) > 0;
  if (!heeds_only_pauses && !any_listened &&
      (towers.lacks_a_host || std::ranges::any_of(batches, is_alone)))
    return {};
  RangeSet slots({0, budget});
  for (const Batch& batch : batches) {
    if (batch.excuse == Excuse::kPause) return {};
    if (batch.excuse == Excuse::kNone) slots = slots.shared_with(batch.missing_slots);
  }
  return slots;
}

CollectorSet collectors_of_senders(const RangeSet& slots, const TowersWord& towers) {
  CollectorSet collectors = 0;
  for (const TowersWord::Sender& sender : towers.senders) {
    if (slots.without(sender.vouched).empty()) collectors |= sender.collectors;
  }
  return collectors;
}

// The collectors on the side of any partition where these slots were. A tower that sent none of
// them may be cut off too. So may a host that just had them, unless it heard that side all along.
CollectorSet collectors_near(const RangeSet& slots, std::span<const Batch> batches,
                             const TowersWord& towers) {
  const CollectorSet of_senders = collectors_of_senders(slots, towers);
  if (of_senders == 0) return towers.collectors;
  CollectorSet near = of_senders;
  for (const Batch& batch : batches) {
    if (batch.missing_slots.empty() && (batch.collectors_heard & of_senders) != 0) {
      near |= batch.collectors_heard;
    }
  }
  return near;
}

void claim_for_zones(std::span<Batch> batches, const TowersWord& towers, std::uint32_t budget) {
  const RangeSet block({0, budget});
  for (Batch& batch : batches) {
    if (batch.silent_collectors == 0) continue;
    const RangeSet& slots = batch.missing_slots.empty() ? block : batch.missing_slots;
    const CollectorSet near = collectors_near(slots, batches, towers);
    if ((near & ~batch.silent_collectors) != 0) continue;
    // Some node must show that there was another side.
    if (near != 0 || slots.shared_with(unwitnessed_slots(batches, budget)).empty()) {
      batch.excuse = Excuse::kCutWithRelays;
      batch.collectors = batch.silent_collectors;
    }
  }
}

// One segment's evidence.
class Witnesses {
 public:
  Witnesses(std::span<const Batch> batches, const TowersWord& towers, std::uint32_t budget)
      : towers_(towers),
        unheard_(towers.reached_a_host ? RangeSet() : unheard_slots(batches, budget)),
        unwitnessed_(unwitnessed_slots(batches, budget)),
        all_away_(std::ranges::all_of(batches, is_alone)),
        none_listened_(std::ranges::all_of(
            batches, [](const Batch& one) { return is_alone(one) || one.partly_away; })),
        lacked_outside_(lacked_outside_racks(batches, towers, budget)) {}

  WhileDown weigh_gap() const {
    if (is_off_air()) return {{0, Cause::kOffAir}};
    const Doubt doubt = doubt_about(unheard_, towers_.storing != 0 && towers_.storing_when_due);
    return doubt == Doubt::kNone ? WhileDown() : WhileDown{{0, Cause::kInDoubt}, doubt};
  }

  void weigh(Batch& batch) const {
    const bool lacked = !batch.missing_slots.empty();
    const bool claims = has_claim(batch);
    const bool has_collector =
        batch.excuse == Excuse::kPause || (batch.collectors & towers_.collectors) != 0;
    // Slots that only came late may have been late for everybody.
    const Doubt doubt = doubt_about(lacked ? unheard_ : unwitnessed_, has_collector);
    if (claims && !is_off_air() && doubt == Doubt::kNone) {
      return batch.mark_absent(absence_for(batch.excuse));
    }
    if (lacked) {
      for (Outcome& outcome : batch.outcomes) outcome.absent = Absence::kPresent;
    }
    const Doubt unsettled = claims ? doubt : doubt_without_a_claim(batch);
    if (claims || unsettled != Doubt::kNone) {
      blame(batch, is_off_air() ? Cause::kOffAir : Cause::kInDoubt);
      const bool any = std::ranges::count(batch.outcomes, Cause::kInDoubt, &Outcome::cause) > 0;
      batch.doubt = any ? unsettled : Doubt::kNone;
    } else if (!unheard_.without(towers_.vouched).empty()) {
      blame(batch, Cause::kOffAir);
    } else if (!unwitnessed_of(batch).without(towers_.sent).empty()) {
      mark_off_air(batch);
    }
  }

 private:
  bool is_off_air() const {
    return towers_.is_complete && !unheard_.without(towers_.maybe_sent).empty();
  }

  // One that lacks no slot does not say which came late.
  RangeSet unwitnessed_of(const Batch& batch) const {
    const RangeSet& missing = batch.missing_slots;
    return missing.empty() ? unwitnessed_ : missing.shared_with(unwitnessed_);
  }

  bool has_claim(const Batch& batch) const {
    return batch.excuse == Excuse::kCutWithRelays ? unwitnessed_of(batch).empty() : is_alone(batch);
  }

  // That looks just like a failed feed beside a tower that has lost the collectors.
  bool may_share_a_zone_with_all_collectors(const Batch& batch) const {
    return towers_.format > kFormatOf05 && towers_.collectors == 0 &&
           batch.collectors_heard == kAllCollectors && unwitnessed_of(batch).empty();
  }

  Doubt doubt_without_a_claim(const Batch& batch) const {
    if (is_off_air()) return Doubt::kNone;
    if (batch.excuse == Excuse::kCutWithRelays && towers_.format > kFormatOf05) {
      const RangeSet& slots = batch.missing_slots.empty() ? unwitnessed_ : batch.missing_slots;
      if (slots.shared_with(lacked_outside_).empty()) return Doubt::kRackOrUplink;
    }
    if (may_share_a_zone_with_all_collectors(batch)) return Doubt::kCollectorsApart;
    const bool on_offer = none_listened_ || batch.missing_slots.shared_with(unheard_).empty();
    return batch.partly_away && on_offer ? Doubt::kPartlyAway : Doubt::kNone;
  }

  Doubt doubt_about(const RangeSet& unheard, bool has_collector) const {
    if (!unheard.without(towers_.vouched).empty()) return Doubt::kNoTower;
    if (!unheard.empty() && !all_away_) return Doubt::kNoHost;
    return has_collector ? Doubt::kNone : Doubt::kNoCollector;
  }

  const TowersWord& towers_;
  const RangeSet unheard_;
  const RangeSet unwitnessed_;
  const bool all_away_;
  const bool none_listened_;  // All the while.
  const RangeSet lacked_outside_;
};

}  // namespace

void TowersWord::add(const SendRecord& record) {
  sightings.add(record);
  sent.add(record.slots);
  collectors |= record.collectors;
  storing |= record.storing;
  storing_for_towers |= record.storing;
  Sender& sender = senders.emplace_back(Sender{record.slots, record.collectors});
  sender.vouched.add(record.late_slots);
  vouched.add(sender.vouched);
  maybe_sent.add(vouched);
  maybe_sent.add(record.blind_slots);
}

void TowersWord::add(const Batch& batch) {
  sightings.add(batch);
  if (batch.collectors_heard == 0) deaf_hosts.insert(batch.host);
  if (batch.excuse == Excuse::kCut || batch.excuse == Excuse::kCutWithRelays) {
    cut_hosts.insert(batch.host);
  }
  if (batch.had_feed_after != 0) had_feed_after[batch.host] = batch.had_feed_after;
  if (!batch.missing_slots.empty()) {
    if (batch.silent_collectors != 0 && !batch.partly_away) {
      zone_claims[batch.host] = {batch.missing_slots, batch.silent_collectors};
    }
    return;
  }
  collectors |= batch.collectors_heard;
  storing |= batch.storing;
}

bool TowersWord::refutes_zone_claim_of(std::uint32_t host) const {
  const auto claim = zone_claims.find(host);
  return claim != zone_claims.end() && (collectors_of_senders(claim->second.missing_slots, *this) &
                                        ~claim->second.silent_collectors) != 0;
}

std::uint32_t witness_of_batches(const RunSettings& settings, std::uint32_t segment) {
  const SegmentTimes times = settings.scenario.times();
  const Duration turn_ends = std::min(times.deadline(segment), times.block_end(segment + 1));
  return (turn_ends + kTurnToWitness + settings.head_start() - Duration(1)) / times.frame_length();
}

WhileDown attribute_missing_slots(std::span<Batch> batches, const TowersWord& towers,
                                  std::uint32_t budget) {
  claim_for_zones(batches, towers, budget);
  const Witnesses witnesses(batches, towers, budget);
  for (Batch& batch : batches) {
    if (batch.needs_witnesses()) witnesses.weigh(batch);
  }
  return witnesses.weigh_gap();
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
