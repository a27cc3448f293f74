// Which nodes had a link to some node, and when. It touches no socket or clock.
#pragma once

#include <deque>

#include "core/base/ranges.h"
#include "os/clock.h"

namespace layercast::inline evidence {

class LinkLog {
 public:
  // All that had a link at any time since the last call.
  void note(const RangeSet& linked, Instant now);

  // All that may have had one from `from` to `to`, as far as that is noted.
  RangeSet between(Instant from, Instant to) const;

  void forget_before(Instant instant);

 private:
  struct Entry {
    Instant from;
    Instant to;
    RangeSet linked;
  };

  std::deque<Entry> entries_;
};

}  // namespace layercast::inline evidence
