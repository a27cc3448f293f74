#include "cluster/feed/clock/held_readings.h"

#include "cluster/feed/timing.h"

namespace layercast::inline feed {

// Its node will have asked again by the time that a reading is dropped.
void HeldReadings::hold(const Held& held) {
  held_.push_back(held);
  take_until(held.reading.at_most - kVoteLife);
}

// One tower's word is enough, so that neither a dead one nor a fast one holds anything up. An
// answer that took too long to show agreement counts as none.
std::vector<HeldReadings::Held> HeldReadings::hear(Duration asked, Duration at_least) {
  return at_least > asked + kMostSlip ? std::vector<Held>() : take_until(asked);
}

void HeldReadings::forget(std::size_t node) {
  std::erase_if(held_, [node](const Held& held) { return held.node == node; });
}

std::vector<HeldReadings::Held> HeldReadings::take_until(Duration time) {
  std::vector<Held> taken;
  for (; !held_.empty() && held_.front().reading.at_most <= time; held_.pop_front()) {
    taken.push_back(held_.front());
  }
  return taken;
}

}  // namespace layercast::inline feed
