#include "core/scenario/phone_assignment.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace layercast {
namespace {

TEST(PhoneAssignment, SeatsEveryPhoneOnceAndInOrder) {
  using Cards = std::vector<std::uint32_t>;
  for (const Cards& cards : {Cards{}, Cards{1, 1, 1, 1}, Cards{0, 3, 0, 5}, Cards{9, 1, 2, 0}}) {
    for (std::uint32_t phones = 1; phones < 40; ++phones) {
      const PhoneAssignment dealt{phones, 4, 2,
                                  cards.empty() ? nullptr : std::make_shared<Deal>(cards)};
      Cards seats(dealt.hosts);
      for (std::uint32_t phone = 0; phone < phones; ++phone) {
        const HostSeat place = dealt.seat_of(phone);
        ASSERT_EQ(place.seat, seats.at(place.host)++);
        ASSERT_EQ(dealt.phone_at(place.host, place.seat), phone);
      }
      for (std::uint32_t host = 0; host < dealt.hosts; ++host) {
        ASSERT_EQ(dealt.seats(host), seats[host]);
        ASSERT_GE(dealt.most_among(phones, host), seats[host]);
      }
      ASSERT_EQ(dealt.most_seats(), std::ranges::max(seats));
    }
  }
}

}  // namespace
}  // namespace layercast
