// When each segment was sealed, since a leap may show that the clock was behind by then. It touches
// no clock.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/feed/clock/leap_record.h"
#include "core/base/ranges.h"

namespace layercast::inline host {

class SealLog {
 public:
  // In order. `spare` is from its last decode to its deadline.
  void note(std::uint32_t segment, Instant now, Duration spare) {
    seals_.push_back({now, spare, segment});
  }

  // The segments that were sealed in that time with less to spare. Each is returned once.
  RangeSet take_back(const LeapRecord::Behind& behind);

 private:
  struct Seal {
    Instant at;
    Duration spare;
    std::uint32_t segment;
  };

  std::vector<Seal> seals_;
  std::optional<LeapRecord::Behind> last_;
};

}  // namespace layercast::inline host
