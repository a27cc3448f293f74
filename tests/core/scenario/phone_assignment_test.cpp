#include "core/scenario/phone_assignment.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace layercast {
namespace {

using testing::ElementsAre;

PhoneAssignment dealt(std::uint32_t phones, std::vector<Hand> hands) {
  const auto hosts = static_cast<std::uint32_t>(hands.size());
  return {.phones = phones, .hosts = hosts, .deal = std::make_shared<Deal>(std::move(hands))};
}

TEST(PhoneAssignment, WithoutADealHostsTakeOnePhoneInTurn) {
  const PhoneAssignment even{.phones = 11, .hosts = 4, .receivers_per_host = 2};
  EXPECT_EQ(even.seats(2), 3);
  EXPECT_EQ(even.seats(3), 2);
  EXPECT_EQ(even.phone_at(1, 2), 9);
  EXPECT_EQ(even.seat_of(7).host, 3);
  EXPECT_EQ(even.most_phones_per_process(), 2);
  EXPECT_THAT(even.left_out(), ElementsAre());
}

TEST(PhoneAssignment, HostsTakeTheirCardsInEachRound) {
  const PhoneAssignment assignment = dealt(14, {{3, 1}, {0, 0}, {0, 1}, {1, 2}});
  EXPECT_EQ(assignment.seats(0), 11);
  EXPECT_EQ(assignment.seats(3), 3);
  EXPECT_EQ(assignment.phone_at(0, 3), 4);
  EXPECT_EQ(assignment.phone_at(3, 1), 7);
  EXPECT_EQ(assignment.most_phones_per_process(), 11);
  EXPECT_THAT(assignment.left_out(), ElementsAre(1));
}

TEST(PhoneAssignment, EveryPhoneHasOneSeatInTheOrderOfTheNumbers) {
  Random random(Stream::kPlayingOrder, {1});
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Hand> hands(1 + random.below(8));
    for (Hand& hand : hands) hand.cards = random.below(5);
    ++hands[random.below(hands.size())].cards;
    const PhoneAssignment assignment = dealt(1 + random.below(100), hands);
    std::vector<std::uint32_t> taken(hands.size());
    for (std::uint32_t phone = 0; phone < assignment.phones; ++phone) {
      const auto [host, seat] = assignment.seat_of(phone);
      ASSERT_EQ(seat, taken.at(host)++);
      ASSERT_EQ(assignment.phone_at(host, seat), phone);
    }
    for (std::uint32_t host = 0; host < hands.size(); ++host) {
      ASSERT_EQ(assignment.seats(host), taken[host]);
    }
  }
}

}  // namespace
}  // namespace layercast
