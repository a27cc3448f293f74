#include "cluster/standins/stand_in.h"

#include <gtest/gtest.h>

#include "cluster/standins/decider.h"
#include "core/base/error.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// The first host, which has the time for 200 phones.
struct StandInHost : testing::Test {
  StandInHost() { host.set_able(true, now); }

  GuestOrder order_of(SeatStretch stretch) const {
    GuestOrder order{homes.run, 9, host.beat(now).version, now, 100, {}};
    order.guests.add(stretch);
    return order;
  }

  void time(std::uint32_t phones, int times) {
    for (int i = 0; i < times; ++i) host.note_speed(phones, now += 250ms);
  }

  const Homes homes{.run = 7, .seats = {100, 100, 300}, .machines = {0, 0, 1}};
  Instant now{10s};
  StandIn host{homes, 0, 9, 200, now};
};

TEST_F(StandInHost, TakesNoMoreThanItHasTimeFor) {
  EXPECT_EQ(host.beat(now).room, 90);
  ASSERT_TRUE(host.obey(order_of({2, {0, 300}}), now));
  EXPECT_EQ(host.guests().count(), 90);
}

TEST_F(StandInHost, ShedsGuestsBeforeItsOwnAndNothingForOneStrayTiming) {
  ASSERT_TRUE(host.obey(order_of({2, {0, 90}}), now));
  time(10, 1);
  time(190, 3);
  EXPECT_EQ(host.guests().count(), 90);
  time(160, 2);
  EXPECT_EQ(host.guests().count(), 52);
  EXPECT_EQ(host.beat(now).carries, 100);
  time(60, 2);
  EXPECT_TRUE(host.guests().empty());
  EXPECT_EQ(host.beat(now).carries, 57);
}

TEST_F(StandInHost, SkipsOnlySeatsThatItCannotCarryAndOthersHave) {
  time(60, 2);
  EXPECT_EQ(host.own_places(), 100);
  GuestOrder order = order_of({2, {0, 10}});
  order.plays = 0;
  ASSERT_TRUE(host.obey(order, now));
  EXPECT_EQ(host.own_places(), 57);
  EXPECT_TRUE(host.guests().empty());
  time(200, 2);
  EXPECT_EQ(host.own_places(), 100);
}

TEST_F(StandInHost, ObeysOneOfTwoRivalsAndNothingStale) {
  const GuestOrder order = order_of({2, {0, 10}});
  GuestOrder of_another_process = order;
  ++of_another_process.incarnation;
  GuestOrder of_another_run = order;
  ++of_another_run.run;
  const GuestOrder rival = order_of({2, {10, 30}});
  EXPECT_FALSE(host.obey(of_another_process, now));
  EXPECT_FALSE(host.obey(of_another_run, now));
  EXPECT_FALSE(host.obey(order, now + 1001ms));
  EXPECT_TRUE(host.obey(order, now + 1s));
  EXPECT_FALSE(host.obey(rival, now + 1s));
  EXPECT_TRUE(host.guests() == order.guests);
}

TEST_F(StandInHost, IsNotSteadyAfterAPauseOrWithoutTheFeed) {
  time(200, 19);
  EXPECT_FALSE(host.beat(now).is_steady);
  time(200, 1);
  EXPECT_TRUE(host.beat(now).is_steady);
  now += 1s;
  EXPECT_FALSE(host.beat(now).is_steady);
  time(200, 20);
  EXPECT_FALSE(host.beat(now).is_steady);
  time(200, 1);
  EXPECT_TRUE(host.beat(now).is_steady);
  host.set_able(false, now);
  host.set_able(true, now);
  EXPECT_FALSE(host.beat(now).is_steady);
}

TEST_F(StandInHost, IsNotSteadyWithNewGuests) {
  ASSERT_TRUE(host.obey(order_of({2, {0, 20}}), now));
  time(200, 20);
  ASSERT_TRUE(host.obey(order_of({2, {0, 10}}), now));
  EXPECT_TRUE(host.beat(now).is_steady);
  ASSERT_TRUE(host.obey(order_of({2, {0, 20}}), now));
  EXPECT_FALSE(host.beat(now).is_steady);
}

TEST_F(StandInHost, GoesOnPlayingWhatItNoLongerClaimsAfterATurnThatFailed) {
  ASSERT_TRUE(host.obey(order_of({2, {0, 20}}), now));
  host.note_turn({.places = 100, .places_in_time = 99}, now);
  const HostBeat beat = host.beat(now);
  EXPECT_EQ(beat.carries, 0);
  EXPECT_EQ(beat.lapsed_places, 100);
  EXPECT_EQ(beat.room, 0);
  EXPECT_EQ(beat.lapsed_guests.count(), 20);
  EXPECT_EQ(host.own_places(), 100);
  EXPECT_EQ(host.guests().count(), 20);
}

TEST_F(StandInHost, KeepsMostGuestsIfItFailsFew) {
  ASSERT_TRUE(host.obey(order_of({2, {0, 90}}), now));
  host.note_turn({.places = 100, .places_in_time = 100, .guests = 90, .guests_in_time = 88}, now);
  EXPECT_EQ(host.beat(now).carries, 100);
  EXPECT_EQ(host.beat(now).room, 74);
  EXPECT_EQ(host.beat(now).lapsed_guests.count(), 16);
}

// What a host of 160 seats claims in each turn of a second, if it can play so many.
std::vector<std::uint32_t> claims_after_a_stop(std::uint32_t speed, std::size_t turns) {
  TrackRecord record(160, {});
  Instant now;
  record.note({.was_away = true}, now);
  std::vector<std::uint32_t> claims;
  while (claims.size() < turns) {
    claims.push_back(record.places());
    record.note({.places = claims.back(), .places_in_time = std::min(claims.back(), speed)},
                now += 1s);
  }
  return claims;
}

TEST(TrackRecord, GivesSeatsBackInTrialsWithAWaitThatGrows) {
  EXPECT_EQ(claims_after_a_stop(160, 5), (std::vector<std::uint32_t>{0, 10, 40, 160, 160}));
  EXPECT_EQ(claims_after_a_stop(20, 12),
            (std::vector<std::uint32_t>{0, 10, 40, 0, 0, 10, 40, 0, 0, 0, 10, 40}));
}

TEST(TrackRecord, TakesGuestsAfterOneGoodTurnUnlessItHasFailedGuests) {
  for (const std::uint32_t seats : {0U, 160U}) {
    TrackRecord record(seats, {});
    Instant now;
    for (int hiccup = 0; hiccup < 10; ++hiccup) {
      record.note({.was_away = true}, now += 1s);
      EXPECT_EQ(record.guests(), 0);
      record.note({.places = seats, .places_in_time = seats}, now += 1s);
      EXPECT_GT(record.guests(), 1'000'000);
    }
  }
}

// How many of the 100 seats of host 0 are given to host 1.
std::uint64_t guests_for(HostBeat of_host_0, std::uint32_t room, std::uint32_t reserve) {
  const Homes homes{.seats = {100, 100}};
  Decider decider(homes, 0, Instant());
  HostBeat other{.is_able = true, .carries = 100, .plays = 100, .room = room, .reserve = reserve};
  for (Instant now; now < Instant(2s); now += 100ms) {
    of_host_0.host_time = other.host_time = now;
    decider.hear(0, of_host_0, now);
    decider.hear(1, other, now);
    for (const MessageToHost& sent : decider.review(now)) {
      const auto* order = std::get_if<GuestOrder>(&sent.message);
      if (order != nullptr && sent.host == 1) return order->guests.count();
    }
  }
  return 0;
}

TEST(StandInCollector, GivesALapsedClaimToRoomAndOnlyALostOneToReserves) {
  const HostBeat lapsed{.is_able = true, .plays = 100, .lapsed_places = 100};
  EXPECT_EQ(guests_for(lapsed, 30, 50), 30);
  EXPECT_EQ(guests_for(lapsed, 0, 50), 0);
  EXPECT_EQ(guests_for({}, 30, 50), 80);
}

// Host 1 has the time for 200 phones, and lately had it for 100. Host 2 has it for 100.
std::vector<std::uint64_t> guests_after_a_dip(std::uint32_t lost_seats) {
  const Homes homes{.seats = {lost_seats}};
  Instant now;
  std::vector<StandIn> hosts{{homes, 1, 0, 100, now}, {homes, 2, 0, 100, now}};
  Decider decider(homes, 0, now);
  for (int beat = 0; beat < 5; ++beat, now += 250ms) {
    for (std::uint32_t i = 0; i < 2; ++i) {
      hosts[i].set_able(true, now);
      hosts[i].note_speed(i == 0 ? 200 : 100, now);
      decider.hear(i + 1, hosts[i].beat(now), now);
    }
    for (const MessageToHost& sent : decider.review(now)) {
      if (const auto* order = std::get_if<GuestOrder>(&sent.message)) {
        EXPECT_TRUE(hosts[sent.host - 1].obey(*order, now));
      }
    }
  }
  return {hosts[0].guests().count(), hosts[1].guests().count()};
}

TEST(StandInCollector, GoesBeyondAHostsLowestRecentSpeedOnlyForWhatNobodyElseCanTake) {
  EXPECT_EQ(guests_after_a_dip(160), (std::vector<std::uint64_t>{80, 80}));
  EXPECT_EQ(guests_after_a_dip(250), (std::vector<std::uint64_t>{155, 95}));
  EXPECT_EQ(guests_after_a_dip(400), (std::vector<std::uint64_t>{190, 95}));
}

// Hosts 1 and 2 have 100 seats each, and room for 300 and 1,100 guests.
TEST(StandInCollector, LeavesAllItsStandInsAboutEquallyFull) {
  const Homes homes{.seats = {400, 100, 100}};
  Decider decider(homes, 0, Instant());
  std::array<std::uint64_t, 3> guests{};
  for (Instant now; now < Instant(1s); now += 100ms) {
    for (const std::uint32_t host : {1, 2}) {
      const std::uint32_t room = host == 1 ? 300 : 1100;
      decider.hear(
          host,
          HostBeat{.host_time = now, .is_able = true, .carries = 100, .plays = 100, .room = room},
          now);
    }
    for (const MessageToHost& sent : decider.review(now)) {
      if (const auto* order = std::get_if<GuestOrder>(&sent.message))
        guests.at(sent.host) = order->guests.count();
    }
  }
  EXPECT_EQ(guests[1], 50);
  EXPECT_EQ(guests[2], 350);
}

// Host 1 has far more room than host 2, but its first beat shows a lapse.
TEST(StandInCollector, GivesAHostThatLatelyFailedOnlyWhatOthersCannotTake) {
  const Homes homes{.seats = {100, 100, 100}};
  Decider decider(homes, 0, Instant());
  std::array<std::uint64_t, 3> guests{};
  for (Instant now; now < Instant(1s); now += 100ms) {
    HostBeat beat{.host_time = now, .is_able = true, .carries = 100, .plays = 100, .room = 60};
    decider.hear(2, beat, now);
    beat.room = 1000;
    beat.lapsed_places = now == Instant() ? 1 : 0;
    decider.hear(1, beat, now);
    for (const MessageToHost& sent : decider.review(now)) {
      if (const auto* order = std::get_if<GuestOrder>(&sent.message))
        guests.at(sent.host) = order->guests.count();
    }
  }
  EXPECT_EQ(guests[1], 40);
  EXPECT_EQ(guests[2], 60);
}

// The second collector hears host 1, and the first vouches for host 0.
bool deals_despite_a_vouch(Duration its_round_trip, Duration own_round_trip) {
  const Homes homes{.seats = {10}};
  Decider decider(homes, 1, Instant());
  for (Instant now; now < Instant(5s); now += 100ms) {
    decider.hear(1, HostBeat{.host_time = now, .is_able = true, .room = 10}, now);
    decider.hear(1, Vouch{.collector_time = now, .round_trip = its_round_trip, .covered = {1}},
                 now);
    decider.hear(1, Vouch{.collector = 1, .collector_time = now, .round_trip = own_round_trip},
                 now);
    for (const MessageToHost& sent : decider.review(now)) {
      if (std::holds_alternative<GuestOrder>(sent.message)) return true;
    }
  }
  return false;
}

TEST(StandInCollector, HeedsAVouchUnlessItWasFarSlowerThanAnother) {
  EXPECT_FALSE(deals_despite_a_vouch(410ms, 10ms));
  EXPECT_TRUE(deals_despite_a_vouch(411ms, 10ms));
  EXPECT_FALSE(deals_despite_a_vouch(2s, 1600ms));
}

// Hosts 1 and 2 both have the first `places` of host 0's ten, which the first collector vouches
// for.
std::size_t orders_for_copies_of(std::uint64_t places) {
  const Homes homes{.seats = {10}};
  HostBeat beat{.is_able = true, .is_steady = true, .room = 10};
  beat.guests.add(SeatStretch{0, {0, places}});
  Decider decider(homes, 1, Instant());
  std::size_t orders = 0;
  for (Instant now; now < Instant(1s); now += 100ms) {
    beat.host_time = now;
    decider.hear(1, beat, now);
    decider.hear(2, beat, now);
    decider.hear(1, Vouch{.collector_time = now, .covered = {1}}, now);
    for (const MessageToHost& sent : decider.review(now)) {
      if (std::holds_alternative<GuestOrder>(sent.message)) ++orders;
    }
  }
  return orders;
}

TEST(StandInCollector, ReleasesACopyOnlyIfItVouchesForTheHome) {
  EXPECT_EQ(orders_for_copies_of(10), 1);
  EXPECT_EQ(orders_for_copies_of(5), 0);
}

TEST_F(StandInHost, AndItsCollectorRefuseSeatsThatItMayNotPlay) {
  Decider decider(homes, 0, now);
  for (const SeatStretch stretch : {SeatStretch{0, {0, 1}}, SeatStretch{1, {0, 1}},
                                    SeatStretch{2, {0, 301}}, SeatStretch{3, {0, 1}}}) {
    const GuestOrder order = order_of(stretch);
    EXPECT_THROW(static_cast<void>(host.obey(order, now)), BadInput);
    HostBeat beat = host.beat(now);
    beat.guests = order.guests;
    EXPECT_THROW(decider.hear(0, beat, now), BadInput);
  }
  EXPECT_THROW(decider.hear(0, order_of({2, {0, 1}}), now), BadInput);
}

}  // namespace
}  // namespace layercast
