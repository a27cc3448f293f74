// Tells a host that is cut off from one that is only slow to find the towers again.
//
// When both towers fall silent, every host loses touch, and they regain it at different times.
// Until it does, a late one reaches nobody and lacks slots that the others hear, just as if it were
// cut off. Only the others' own outages show the difference.
#pragma once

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

// No outage can explain another that goes on for this much longer. A host that hears relays may
// wait 8 s for its turn to try the towers.
inline constexpr Duration kLongestRecovery = std::chrono::seconds(10);

// Hosts notice one loss of the towers within this time of each other.
inline constexpr Duration kSameOnset = std::chrono::milliseconds(500);

// Whether one cause could account for both, with `ours` the slower to recover.
bool explains(const Outage& theirs, const Outage& ours);

}  // namespace layercast::inline results
