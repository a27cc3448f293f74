#pragma once

#include <vector>

#include "os/clock.h"

namespace layercast::inline host {

// The stretches of time for which something held, such as that a process was stopped.
class Spells {
 public:
  // Each does nothing if a spell has already begun, or ended.
  void begin(Instant at);
  void end(Instant at);

  bool ongoing() const;

  // Whether one held at any instant from `from` up to, but not including, `to`.
  bool touch(Instant from, Instant to) const;

  void forget_before(Instant instant);

 private:
  struct Spell {
    Instant began;
    Instant ended;
  };

  std::vector<Spell> spells_;
};

}  // namespace layercast::inline host
