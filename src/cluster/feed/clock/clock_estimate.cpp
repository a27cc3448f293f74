#include "cluster/feed/clock/clock_estimate.h"

#include <algorithm>
#include <utility>

namespace layercast::inline feed {
namespace {

// A tower's doubt settles here, 250 s after the operator's last answer. It shrinks towards it by
// one part in so many of the time, which outruns drift and spares a slow round trip's doubt.
constexpr Duration kHeldOverDoubt = std::chrono::milliseconds(100);
constexpr int kShrinkDivisor = kDriftDivisor / 20;

// Between two questions, no clock that kept running falls further behind another.
constexpr Duration kMostSlip = std::chrono::milliseconds(50);

}  // namespace

bool ClockEstimate::learn(const TimeAnswer& answer, Instant now) {
  const Duration round_trip = now - answer.asked;
  const Duration low = answer.at_least;
  const Duration high = answer.at_most + round_trip + round_trip / kDriftDivisor;
  const Duration known_low = clock_ ? clock_->at_least(now) : low;
  const Duration known_high = clock_ ? clock_->at_most(now) : high;

  const bool agrees = low <= known_high && known_low <= high;
  if (agrees) {
    set(std::max(low, known_low), std::min(high, known_high), now);
  } else if (known_low - high <= kMostSlip) {
    set(low, high, now);
  }
  return agrees;
}

void ClockEstimate::hold_over(Instant now) {
  const Instant before = std::exchange(held_over_at_, now);
  if (!clock_ || before > now) return;
  const Duration excess = std::min(clock_->doubt(now) - kHeldOverDoubt,
                                   (now - std::max(before, clock_->known_at)) / kShrinkDivisor);
  if (excess > Duration::zero()) {
    set(clock_->at_least(now) + excess / 2, clock_->at_most(now) - excess / 2, now);
  }
}

void ClockEstimate::set(Duration at_least, Duration at_most, Instant now) {
  clock_ = RunClock{now - at_most, now - at_least, now};
}

}  // namespace layercast::inline feed
