#include "cluster/receiver/cast.h"

namespace layercast::inline receiver {

Cast::Cast(const PhoneShare& share, const Seating& seating)
    : share_(share), seating_(seating), order_(share.assignment.seats(share.host)) {}

std::uint32_t Cast::places(std::uint32_t segment) const {
  if (!share_.plays_guests()) return share_.phones();
  const std::uint32_t receivers = seating_.shape().guest_receivers;
  return (seating_.guests(segment) + receivers - 1 - share_.number_among_guests()) / receivers;
}

Pass Cast::begin(std::uint32_t segment) const {
  return share_.plays_guests() ? Pass(places(segment), share_.receiver, segment)
                               : Pass(share_, segment);
}

std::uint32_t Cast::phone_at(std::uint32_t segment, std::uint32_t place) const {
  if (share_.plays_guests()) {
    return seating_.guest_at(
        segment, place * seating_.shape().guest_receivers + share_.number_among_guests());
  }
  return share_.phone_at(place);
}

bool Cast::is_handed_over(std::uint32_t segment, std::uint32_t place) const {
  return !share_.plays_guests() && seating_.exists() &&
         order_.place_of(share_.seat_at(place)) >= seating_.own_places(segment);
}

}  // namespace layercast::inline receiver
