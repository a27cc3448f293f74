// Which outcome counts if a phone's segment was reported more than once, as when a host restarts on
// a stale disk or by a stale clock. journal/decisions/precedence.md has the reasons.
//
// The order is total, so the outcome is a pure function of the set of reports. It guarantees that:
//
// - nothing improves on a try that was late or crashed, and nothing else undoes a timely decode;
// - no reported miss becomes an absence.
#pragma once

#include <cstdint>

#include "results/format/batch.h"

namespace layercast::inline results {

// The first goes before all others.
enum class Standing : std::uint8_t {
  // The phone had the whole block, and was late or crashed.
  kSpent,
  // The radio alone decided how far it got, by a clock that others confirm.
  kSure,
  // It was present, and had no fair try: it lacked slots, or lay in a crash's gap.
  kUntried,
  kInDoubt,
  // It was absent, and still has a confirmed layer.
  kAbsentWithALayer,
  // It reached its target by a clock that nobody confirmed. That says nothing against a decode.
  kUnconfirmed,
  kAbsent,
};

// Of a batch that the rules of evidence have judged.
Standing standing_of(const Batch& batch, std::uint32_t seat);

// Both are of one segment and of the seat's host. Of equal standing, the lower layer goes first.
bool goes_before(const Batch& one, const Batch& other, std::uint32_t seat);

}  // namespace layercast::inline results
