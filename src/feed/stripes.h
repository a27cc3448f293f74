// The feed as several trees, after SplitStream (Castro et al., 2003). Bundles are dealt over the
// stripes in turn. Each stripe is a tree of the usual shape with the hosts rotated, so a relay
// sends a fraction of what it would in one tree, and no connection carries the whole stream.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ranges.h"
#include "feed/air_schedule.h"
#include "layout/layout.h"

namespace layercast {

struct Stripe {
  std::uint32_t number = 0;
  std::uint32_t count = 1;
  std::uint32_t hosts = 1;

  // "feed" for the first, then "feed-1" and on.
  std::string service() const;

  // A host's index in this stripe's tree, and the reverse.
  std::uint32_t place_of(std::uint32_t host) const { return (host + hosts - shift()) % hosts; }
  std::uint32_t host_at(std::uint32_t place) const { return (place + shift()) % hosts; }
  std::uint32_t shift() const { return number * hosts / count; }

  bool carries(const AirSchedule& schedule, SlotNumber slot) const {
    return schedule.bundle_number(slot) % count == number;
  }
  // The start of its first bundle at or after this slot. It may lie past the run's end.
  SlotNumber next(const AirSchedule& schedule, SlotNumber slot) const;
  // A bundle stands for all the slots up to its stripe's next, so that held ranges stay whole.
  Range cover(const AirSchedule& schedule, SlotNumber first_slot) const {
    return {first_slot, next(schedule, first_slot + 1)};
  }
  // Those of the slots that it carries.
  RangeSet share(const AirSchedule& schedule, const RangeSet& slots) const;
};

// Four, or one where the towers feed every host themselves.
std::vector<Stripe> stripes_of(const Layout& layout);

}  // namespace layercast
