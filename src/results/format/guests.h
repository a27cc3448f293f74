// A stand-in plays phones of another host, their home, as guests. It reports them in its own batch,
// so they are spooled, acknowledged and fetched with that.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/ranges.h"
#include "core/phone/outcome.h"
#include "core/scenario/handover_order.h"

namespace layercast::inline results {

// Those of one home that were begun on the whole block, while their receiver was neither down nor
// paused. So all are present, and no cause is beyond kMissed.
struct Guests {
  std::uint32_t home = 0;
  RangeSet places;                // In the home's HandoverOrder.
  std::vector<Outcome> outcomes;  // For each of those, in turn.
  RangeSet crashed_places;        // As Batch::crashed_seats.

  // Calls visit(seat, outcome, has_crashed) for each.
  void for_each(std::uint32_t home_seats, const auto& visit) const {
    const HandoverOrder order(home_seats);
    auto outcome = outcomes.begin();
    for (const Range stretch : places.ranges()) {
      for (std::uint64_t place = stretch.begin; place < stretch.end; ++place) {
        visit(order.seat_at(place), *outcome++, crashed_places.contains(place));
      }
    }
  }

  bool operator==(const Guests&) const = default;
};

}  // namespace layercast::inline results
