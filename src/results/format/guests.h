// A stand-in plays phones of another host, their home, as guests. It reports them in its own batch,
// so they are spooled, acknowledged and fetched with that.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/ranges.h"
#include "core/phone/outcome.h"

namespace layercast::inline results {

// The order in which a host's seats are handed over. Any stretch of it is spread evenly over the
// seats, and so over the groups. Stored reports rest on it, so it must never change.
class HandoverOrder {
 public:
  explicit HandoverOrder(std::uint32_t seats);

  std::uint32_t seat_at(std::uint64_t place) const { return place * stride_ % seats_; }
  std::uint32_t place_of(std::uint32_t seat) const { return seat * inverse_ % seats_; }

 private:
  std::uint64_t seats_;
  std::uint64_t stride_;
  std::uint64_t inverse_;
};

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
