// A receiver decides when its phones are played. It plays them all on a block as soon as that is
// complete. One of many phones also looks at the block several times while it is on air, and each
// phone then decodes the layers that no later slot can change. So little is left for the margin
// before the deadline, and no outcome depends on when the receiver looked.
//
// The segment with the earliest deadline comes first, and is abandoned at that deadline.
#pragma once

#include <cstdint>
#include <deque>

#include "cluster/receiver/phone_share.h"
#include "cluster/receiver/player.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/ring.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline receiver {

class Receiver {
 public:
  // Keeps references to all but the share.
  Receiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
           ResultTable& table);

  // Does what is due, or sleeps until something is. Returns false once the run is over.
  bool step();

  void free_scratch() { player_.free_scratch(); }

 private:
  // A segment that is not finished with. A pass over it plays each phone once.
  struct Task {
    std::uint32_t segment = 0;
    Duration next_look{};  // By the block's clock.
    // How many slots had arrived when the last pass began.
    std::uint32_t slots_seen = 0;
    // The phones that the pass has yet to play, and the first of them.
    std::uint32_t phones_left = 0;
    std::uint32_t place = 0;
  };

  void update_tasks(const Schedule& schedule);
  bool may_write(std::uint32_t segment) const;
  bool is_complete(std::uint32_t segment) const;
  bool is_past_deadline(std::uint32_t segment) const;
  Duration until_look(const Task& task) const;
  bool is_due(const Task& task) const;
  bool work_on(Task& task);
  bool must_break_off(const Task& task) const;

  const Scenario& scenario_;
  const PhoneShare share_;
  RingReader& ring_;
  ResultTable& table_;
  Player player_;
  std::deque<Task> tasks_;  // In the order of their deadlines.
  std::uint32_t next_segment_ = 0;
};

}  // namespace layercast::inline receiver
