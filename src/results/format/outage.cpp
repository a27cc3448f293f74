#include "results/format/outage.h"

#include <algorithm>

namespace layercast::inline results {
namespace {

using namespace std::chrono_literals;

// A host that keeps trying the towers is held up only by TCP. That repeats a dial after a second,
// backs off for about as long as a link was silent, and gives the link up after three.
constexpr Duration kRedial = 1s;
constexpr Duration kLinkGivenUp = 3s;
// Every host keeps trying for the first second. An outage shorter than this ends well within it.
constexpr Duration kShortOutage = 600ms;

}  // namespace

bool explains(const Outage& theirs, const Outage& ours) {
  if (theirs.to <= ours.from || ours.to < theirs.from) return false;
  const Duration quick_recovery = std::min(kRedial + theirs.length(), kLinkGivenUp);
  const bool kept_trying = theirs.length() < kShortOutage || ours.trying_for >= quick_recovery;
  return ours.to - theirs.to < (kept_trying ? quick_recovery : kLongestRecovery);
}

}  // namespace layercast::inline results
