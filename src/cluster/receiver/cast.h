// The phones that one receiver plays in a segment, by their places in its result table.
//
// A host's own receivers play their share of its seats, but for those that stand-ins have taken
// over. Its guest receivers are numbered after them, and each takes every n-th guest of the list.
#pragma once

#include <cstdint>

#include "cluster/receiver/cohorts.h"
#include "cluster/receiver/phone_share.h"
#include "cluster/receiver/seating.h"
#include "core/scenario/handover_order.h"

namespace layercast::inline receiver {

class Cast {
 public:
  Cast(const PhoneShare& share, const Seating& seating);

  bool is_a_lone_phone() const { return !share_.plays_guests() && share_.phones() == 1; }

  // Those of a guest receiver may become more.
  std::uint32_t places(std::uint32_t segment) const;
  // Over those places, of which there must be some.
  Pass begin(std::uint32_t segment) const;
  std::uint32_t phone_at(std::uint32_t segment, std::uint32_t place) const;
  // Another host plays it.
  bool is_handed_over(std::uint32_t segment, std::uint32_t place) const;

 private:
  const PhoneShare share_;
  const Seating seating_;
  const HandoverOrder order_;
};

}  // namespace layercast::inline receiver
