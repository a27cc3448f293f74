// The operator may have stood still along with the hosts, clock and all, and would then confirm
// their late decodes. So its readings wait here until the towers' later word shows that it has not.
// This touches no clock.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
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
  std::vector<Held> hear(std::size_t tower, Duration asked, Duration at_least, Duration now);
  // One tower has agreed to a reading, and the wait for the other ends only with a new question.
  bool awaits_a_second_tower() const;

  // Its link has closed, so the next may come from another boot of its machine.
  void forget(std::size_t node);
  // The clock that they were taken by has turned out to be behind.
  void drop_all() { held_.clear(); }

 private:
  struct Tower {
    Duration agreed_until = Duration::min();
    // The first question since, to which the other has agreed.
    std::optional<Duration> awaited_since;
    bool is_ahead = false;
  };

  std::vector<Held> take_until(Duration time);

  std::deque<Held> held_;                // Oldest first.
  std::map<std::size_t, Tower> towers_;  // Those that have ever answered.
};

}  // namespace layercast::inline feed
