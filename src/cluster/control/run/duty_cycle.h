#pragma once

#include "os/clock.h"

namespace layercast::inline control {

// Holds a recurring job on a loop's thread to a fifth of its time, however long the job takes.
class DutyCycle {
 public:
  bool is_due(Instant now) const { return now >= next_; }
  void note_job(Instant began, Instant ended) { next_ = ended + 4 * (ended - began); }

 private:
  Instant next_ = Instant::min();
};

}  // namespace layercast::inline control
