#include "cluster/host/provable_clock.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"

namespace layercast::inline host {
namespace {

// The phones lose one part in so many of their time meanwhile.
constexpr int kSlewDivisor = 100;
// For readings that vary, and clocks that drift.
constexpr Duration kRoom = std::chrono::milliseconds(5);
// No block begins in a doubt of a quarter of the lead.
constexpr Duration kWidest = kLead / 5;

}  // namespace

RunClock ProvableClock::widen(RunClock clock, std::span<const ClockReading> readings, bool failed,
                              Instant now) {
  const Duration step = std::min(now - std::exchange(moved_at_, now), kSilence) / kSlewDivisor;
  const Instant own = now - clock.at_most(now);
  const Instant earliest = now - clock.at_least(now) - kWidest;
  Instant proven = Instant::min();
  for (const ClockReading& reading : readings) {
    if (now - reading.at <= kVoteLife) proven = std::max(proven, reading.at - reading.at_most);
  }
  if (proven >= own - kRoom) {
    origin_.reset();
  } else if (proven >= earliest && (origin_ || failed)) {
    origin_ = std::max(origin_.value_or(own) - step, proven - kRoom);
  }
  if (origin_) clock.earliest_start -= own - std::min(own, std::max(*origin_, earliest));
  return clock;
}

}  // namespace layercast::inline host
