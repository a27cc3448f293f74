// Whose doing it was that a host lacked slots. An excuse covers only what its fault cost, and in
// doubt a phone is present.
#pragma once

#include <span>

#include "core/base/ranges.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// What the towers' records say of one segment, together.
struct TowersWord {
  RangeSet sent;
  CollectorSet collectors = 0;

  void add(const SendRecord& record) {
    sent.add(record.slots);
    collectors |= record.collectors;
  }
};

inline constexpr Outcome kWhileDown{0, Cause::kMissed, Absence::kDown};

// Weighs the excuses of one segment's batches. Returns the outcome on a host that was down.
//
// 1. A cut is proven by a collector that answered a tower, and not the host.
// 2. A host was away if it was down, paused, or provenly cut from everybody. It is absent if it
//    would otherwise have had the block: each slot reached some host, or else all hosts were away
//    and a tower sent it.
// 3. A host that was provenly cut off along with relays is absent if its slots are witnessed: each
//    reached a host that did not lag. The towers may have lost their link to every host.
// 4. On any other host that lacked slots, every phone is present, whatever else befell it. kFeed
//    becomes kOffAir unless each of those slots was sent or is witnessed.
Outcome attribute_missing_slots(std::span<Batch> batches, const TowersWord& towers,
                                std::uint32_t budget);

// The slots that every batch lacks, of all or only of those that did not lag.
RangeSet unheard_slots(std::span<const Batch> batches, std::uint32_t budget);
RangeSet unwitnessed_slots(std::span<const Batch> batches, std::uint32_t budget);

void mark_off_air(Batch& batch);

}  // namespace layercast::inline results
