#include "cluster/feed/clock/operators_lag.h"

#include <algorithm>

#include "cluster/feed/timing.h"
#include "os/clock_reading.h"

namespace layercast::inline feed {

// One tower may run fast, so the lag is what all that still answer show.
bool OperatorsLag::hear(std::size_t tower, Duration at_least, Duration now) {
  towers_[tower] = {std::max(at_least - now, Duration::zero()), now};
  Duration least = Duration::max();
  for (const auto& [number, word] : towers_) {
    if (now - word.came <= kVoteLife) least = std::min(least, word.lead);
  }
  if (abs(least - lag_) <= kMostSlip) return false;
  lag_ = least;
  return true;
}

}  // namespace layercast::inline feed
