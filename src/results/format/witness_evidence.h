// What a batch of format 1 says about its missing slots. Only runs that 0.2.0 stored have it.
#pragma once

#include <vector>

#include "core/base/ranges.h"
#include "os/clock.h"

namespace layercast::inline results {

// A stretch of run time in which a host knew of no way to a tower.
struct Outage {
  Duration from{};
  Duration to{};  // Or how far it had got, if it was not over.
  // For this long at its end, the host tried the towers without a break.
  Duration trying_for{};

  Duration length() const { return to - from; }
  bool operator==(const Outage&) const = default;
};

struct WitnessEvidence {
  // The missing slots that a tower or relay within reach said it held.
  RangeSet known_aired;
  // Slots were overdue, and for some of them the host could reach nobody who held them.
  bool isolated = false;
  // If so, all that were overdue, whether or not they came in time for the phones to use them.
  RangeSet overdue_slots;
  // From 10 s before the segment until the batch was sealed.
  std::vector<Outage> outages;

  bool operator==(const WitnessEvidence&) const = default;
};

}  // namespace layercast::inline results
