#pragma once

#include <vector>

#include "os/clock.h"

namespace layercast::inline host {

// The stretches of time for which something held, such as that a process was stopped.
class TimeSpans {
 public:
  // Each does nothing if a span has already begun, or ended.
  void begin(Instant at);
  void end(Instant at);

  bool ongoing() const;

  // Whether one that lasted so long held at any instant from `from` up to, but not including, `to`.
  bool touch(Instant from, Instant to, Duration shortest = {}) const;

  void forget_before(Instant instant);

 private:
  struct Span {
    Instant began;
    Instant ended;
  };

  std::vector<Span> spans_;
};

}  // namespace layercast::inline host
