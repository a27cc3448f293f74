#include "cluster/host/guest_desk.h"

#include <gmock/gmock.h>

#include "cluster/host/simulated_guests.h"
#include "core/base/error.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class GuestDeskTest : public testing::Test {
 protected:
  void open(std::uint32_t host, GuestDesk::Means means) {
    desk.emplace(Homes{.run = 7, .seats = {100, 100}}, host, 1,
                 GuestDesk::Handlers{.send = [this](const StandInMessage& one) { note(one); },
                                     .seat =
                                         [this](std::uint32_t places, const GuestSeats& seats) {
                                           own_places = places;
                                           guests = seats;
                                         }},
                 means, true, now);
  }

  void note(const StandInMessage& message) {
    sent.push_back(message);
    if (const auto* one = std::get_if<HostBeat>(&message)) {
      EXPECT_EQ(one->guests, guests) << "it claims what the run was not told";
    }
  }

  const HostBeat& last_beat() const { return std::get<HostBeat>(sent.back()); }

  GuestOrder order(std::uint32_t plays, const GuestSeats& seats) const {
    return {7, 1, last_beat().version, now, plays, seats};
  }

  void beat_twice(GuestDesk::Means means) {
    for (int i = 0; i < 2; ++i) desk->beat(means, now += StandInRules().beat);
  }

  Instant now{1h};
  std::vector<StandInMessage> sent;
  std::optional<std::uint32_t> own_places;
  GuestSeats guests;
  std::optional<GuestDesk> desk;
};

TEST_F(GuestDeskTest, ACalmHostBeatsAndTellsItsRunNothing) {
  open(0, {160, 100});
  beat_twice({160, 100});
  EXPECT_EQ(sent.size(), 3);
  EXPECT_TRUE(last_beat().is_able);
  EXPECT_EQ(last_beat().room, 52);
  EXPECT_FALSE(own_places);
}

TEST_F(GuestDeskTest, AnOrderIsSeatedAndAnsweredAndItsRivalIsNot) {
  open(0, {160, 100});
  const GuestOrder rival = order(100, seats_in({{1, {50, 90}}}));
  desk->hear(order(100, seats_in({{1, {0, 40}}})), now);
  desk->hear(rival, now);
  EXPECT_EQ(guests, seats_in({{1, {0, 40}}}));
  EXPECT_EQ(sent.size(), 2);
}

TEST_F(GuestDeskTest, AFastHostOffersJustWhatItsListsHold) {
  for (std::uint32_t most = 1; most <= 200; ++most) {
    for (const std::uint32_t host : {0, 2}) {
      open(host, {1'000'000, most});
      ASSERT_EQ(last_beat().room, most);
    }
  }
}

TEST_F(GuestDeskTest, OneWhoseGuestReceiversCannotPlayShedsEveryGuestAndNoneOfItsOwn) {
  open(0, {160, 100});
  desk->hear(order(100, seats_in({{1, {0, 3}}})), now);
  beat_twice({160, 0});
  EXPECT_TRUE(guests.empty());
  EXPECT_EQ(last_beat().room, 0);
  EXPECT_EQ(last_beat().carries, 100);
}

TEST_F(GuestDeskTest, ASlowHostPlaysAllItsPlacesUntilOthersHaveTheRest) {
  open(0, {160, 100});
  beat_twice({60, 100});
  EXPECT_FALSE(own_places);
  desk->hear(order(last_beat().carries, {}), now);
  EXPECT_EQ(own_places, 57);
  beat_twice({160, 100});
  EXPECT_EQ(own_places, 100);
}

TEST_F(GuestDeskTest, AHostThatWasAwayPlaysBesideItsStandInsUnlessItIsLate) {
  open(0, {160, 100});
  desk->note_turn({.was_away = true}, now);
  EXPECT_EQ(last_beat().carries, 0);
  desk->hear(order(0, {}), now);
  EXPECT_EQ(last_beat().plays, 0) << "it would get that order again";
  EXPECT_FALSE(own_places);
  desk->note_turn({.was_away = true, .places = 100, .places_in_time = 99}, now += 1s);
  EXPECT_EQ(own_places, 0);
  desk->note_turn({.was_away = true}, now += 1s);
  EXPECT_EQ(own_places, 0);
}

TEST_F(GuestDeskTest, OnlyAChangeOfAbilityIsToldAtOnce) {
  open(0, {160, 100});
  desk->set_able(true, now);
  desk->set_able(false, now);
  desk->set_able(false, now);
  EXPECT_EQ(sent.size(), 2);
  EXPECT_FALSE(last_beat().is_able);
}

TEST_F(GuestDeskTest, ItPassesOnAVouchWithItsRoundTripAndRefusesABeat) {
  open(0, {160, 100});
  const Vouch vouch{.run = 7, .host_time = now};
  desk->hear(vouch, now + 1s);
  EXPECT_EQ(sent.size(), 2);
  EXPECT_EQ(sent.back(), StandInMessage(Vouch{.run = 7, .host_time = now, .round_trip = 1s}));
  EXPECT_THROW(desk->hear(HostBeat{.run = 7}, now), BadInput);
}

}  // namespace
}  // namespace layercast
