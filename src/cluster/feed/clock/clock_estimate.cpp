#include "cluster/feed/clock/clock_estimate.h"

#include <algorithm>

namespace layercast::inline feed {
namespace {

// Reached 250 s after the operator's last answer.
constexpr Duration kMostDoubtFromDrift = std::chrono::milliseconds(100);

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
    least_doubt_ = std::min(least_doubt_, clock_->doubt(now));
  } else {
    set(std::min(low, known_low), std::max(high, known_high), now);
    least_doubt_ = clock_->doubt(now);
  }
  return agrees;
}

void ClockEstimate::hold_over(Instant now) {
  if (!clock_) return;
  const Duration excess = clock_->doubt(now) - least_doubt_ - kMostDoubtFromDrift;
  if (excess > Duration::zero()) {
    set(clock_->at_least(now) + excess / 2, clock_->at_most(now) - excess / 2, now);
  }
}

void ClockEstimate::set(Duration at_least, Duration at_most, Instant now) {
  clock_ = RunClock{now - at_most, now - at_least, now};
}

}  // namespace layercast::inline feed
