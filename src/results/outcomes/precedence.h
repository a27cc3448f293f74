// Which outcome counts if a phone's segment was reported more than once, as when a host restarts on
// a stale disk or by a stale clock, or another stands in for it. journal/decisions/precedence.md
// has the reasons.
//
// The order is total, so the outcome is a pure function of the set of reports. It guarantees that:
//
// - nothing improves on the home's try if that was late or crashed;
// - nothing else undoes a timely decode, and no guest lowers its home's;
// - no reported miss becomes an absence.
#pragma once

#include <cstdint>

#include "results/format/batch.h"

namespace layercast::inline results {

// The first goes before all others.
enum class Standing : std::uint8_t {
  // It was present, and its home began it and was late, or crashed on the whole block.
  kSpent,
  // The radio alone decided how far it got, by a clock that others confirm.
  kSure,
  // It was present, and had no fair try: it ran out of slots, lay in a gap or was never begun.
  // Or it was late or crashed as a guest, which gets only the time that is left over.
  kUntried,
  kInDoubt,
  // It was absent, and still has a confirmed layer.
  kAbsentWithALayer,
  // It reached its target by a clock that nobody confirmed. That says nothing against a decode.
  kUnconfirmed,
  kAbsent,
};

// One report of a phone's segment.
struct Contender {
  Standing standing = Standing::kAbsent;
  Outcome outcome;
  bool is_guest = false;
  std::uint32_t host = 0;
  IncarnationId incarnation = 0;
  int format = kReportFormat;
};

// Fills in Batch::late_seats. The outcomes must still have the causes that the receivers gave.
void note_late_tries(Batch& batch);

// Both are for a batch that the rules of evidence have judged.
Contender home_contender(const Batch& batch, std::uint32_t seat);
Contender guest_contender(std::uint32_t host, IncarnationId incarnation, Outcome outcome,
                          bool has_crashed, int format);

// Of equal standing, the lower layer goes first, then the home, and then the lower host. After
// kFormatOfFirstStandIns, a sure home goes before any guest, and the untried keep their best layer.
bool goes_before(const Contender& one, const Contender& other);

// The radio alone decided both, and yet their layers differ. So one of the two hosts is faulty.
bool contradict(const Contender& one, const Contender& other);

}  // namespace layercast::inline results
