// A host's own record of whether it could listen, and whether it heard anybody. It explains missing
// slots, and touches no socket or clock.
#pragma once

#include <deque>

#include "os/clock.h"

namespace layercast::inline host {

enum class Contact {
  kInTouch,
  // It sat idle for most of a silence of kShortestCut or more.
  kCutOff,
  // It was running or waiting for a CPU for most of the time, so silence proves nothing.
  kStarved,
};

class ContactLog {
 public:
  // Call it several times a second. `idle` is how long the host has sat waiting since the last
  // call, and `heard_at` is when it last heard the rest of the cluster.
  void note(Instant now, Duration idle, Instant heard_at);

  // How the host fared between these instants.
  Contact between(Instant from, Instant to) const;

  void forget_before(Instant instant);

 private:
  // From one call of note() to the next.
  struct Step {
    Instant from;
    Instant to;
    Duration idle{};
    // When the silence began, if it had by then proven to be a cut.
    Instant cut_since = Instant::max();
  };

  std::deque<Step> steps_;
  Instant noted_at_ = Instant::max();
  Instant silent_since_;
  Duration idle_in_silence_{};
};

}  // namespace layercast::inline host
