// The order in which a host's seats are handed over. Any stretch of it is spread evenly over the
// seats, and so over the groups. Stored reports rest on it, so it must never change.
#pragma once

#include <cstdint>

namespace layercast::inline scenario {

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

}  // namespace layercast::inline scenario
