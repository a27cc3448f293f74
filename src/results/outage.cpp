#include "results/outage.h"

#include <algorithm>

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A search slows down as an outage drags on, so the time that recovery may take grows with it.
constexpr Duration kShortestRecovery = 600ms;
constexpr int kRecoveryPerOutage = 8;
// A host that hears nobody tries the towers all the time, and gives up a stale link after this.
constexpr Duration kLongestRecoveryAlone = 3s;

}  // namespace

bool explains(const Outage& theirs, const Outage& ours) {
  if (theirs.to <= ours.from || ours.to < theirs.from) return false;
  const Duration lag = ours.to - theirs.to;
  const Duration recovery = kShortestRecovery + kRecoveryPerOutage * theirs.length();
  return lag < std::min(recovery, kLongestRecovery) &&
         std::min(lag, ours.alone_for) < kLongestRecoveryAlone;
}

}  // namespace layercast
