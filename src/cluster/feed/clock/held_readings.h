// The operator may have stood still along with the hosts, clock and all, and would then confirm
// their late decodes. So its readings wait here until a tower's later word shows that it has not.
// This touches no clock.
#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "os/clock_reading.h"

namespace layercast::inline feed {

// Nodes go by any numbers. Every Duration is run time by the operator's clock.
class HeldReadings {
 public:
  struct Held {
    std::size_t node = 0;
    ClockReading reading;  // Its bound is when the node's question came.
  };

  void hold(const Held& held);
  // A tower said that the time was `at_least`, when asked. Returns the readings that may now be
  // given. Silence gives none, since a dead tower and one that knows better are silent alike.
  std::vector<Held> hear(Duration asked, Duration at_least);

  // Its link has closed, so the next may come from another boot of its machine.
  void forget(std::size_t node);

 private:
  std::vector<Held> take_until(Duration time);

  std::deque<Held> held_;  // Oldest first.
};

}  // namespace layercast::inline feed
