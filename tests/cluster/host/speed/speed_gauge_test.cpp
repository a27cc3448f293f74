#include "cluster/host/speed/speed_gauge.h"

#include <gtest/gtest.h>

#include "cluster/standins/stand_in.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr HostRoom kRoom{10'000, 2, 20us};
// With a rival that takes half of the cores.
constexpr int kBesideAnEqual = 3970;

class Gauge : public testing::Test {
 protected:
  void begin(std::uint32_t seats, std::uint32_t host = 0) {
    settings.scenario.groups = {{.name = "all", .phones = seats * settings.hosts}};
    gauge.emplace(settings, host);
    gauge->note(look);
  }

  // So many beats, in which so many cores were idle or went to receivers.
  std::uint32_t after(int beats, double open_cores) {
    for (int beat = 0; beat < beats; ++beat) {
      look.at += 250ms;
      if (look.open) *look.open += from_seconds(open_cores / 4);
      gauge->note(look);
    }
    return gauge->phones();
  }

  RunSettings settings{.hosts = 3, .stand_ins = true, .rooms = {kRoom, kRoom, kRoom}};
  MachineLook look{.cores = 2, .open = 0s, .yardstick = kRoom.yardstick};
  std::optional<SpeedGauge> gauge;
};

TEST_F(Gauge, AnUndisturbedMachineHasItsRoomAndHoldsNoContest) {
  begin(8000);
  EXPECT_EQ(gauge->phones(), 10'000);
  EXPECT_EQ(after(8, 2.08), 10'000);
  EXPECT_NEAR(after(1, 1.92), 9600, 1);
  EXPECT_FALSE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, NeighboursShowWithinABeat) {
  begin(100);
  EXPECT_EQ(after(1, 0.5), 1617);
  EXPECT_EQ(after(1, 2), 10'000);
}

TEST_F(Gauge, SlowerCoresShowWithinASecond) {
  begin(100);
  look.yardstick *= 2;
  EXPECT_NEAR(after(4, 2), 5000, 1);
  look.yardstick /= 10;
  EXPECT_EQ(after(24, 2), 12'500);
}

// Those of a rented host, in microseconds, and then a stray one.
TEST_F(Gauge, YardsticksThatScatterMoveItLittle) {
  begin(100);
  for (const int time : {25, 27, 25, 27, 26, 23, 14, 26, 25, 16, 15, 26, 15, 23, 15, 24, 16, 28,
                         27, 26, 25, 14, 15, 15, 24, 14, 14, 14, 15, 24, 14, 14, 15, 25, 103}) {
    look.yardstick = kRoom.yardstick * time / 22;
    EXPECT_NEAR(after(1, 2), 10'400, 1300);
  }
}

// A rented host that read 242,000 had all its cores full with 214,000.
TEST_F(Gauge, AStandInThatSlowsShedsGuestsBeforeItsReadingIsUsedUp) {
  begin(5000);
  const Homes homes = homes_of(settings);
  StandIn host(homes, 0, 0, gauge->trusted_phones(), look.at);
  GuestOrder order{.host_time = look.at, .plays = 5000};
  order.guests.add(SeatStretch{1, {0, 3000}});
  ASSERT_TRUE(host.obey(order, look.at));
  ASSERT_EQ(host.guests().count(), 3000);

  look.yardstick = kRoom.yardstick * 100 / 85;
  for (int beat = 0; beat < 40; ++beat) {
    after(1, 2);
    host.note_speed(gauge->trusted_phones(), look.at);
  }
  EXPECT_NEAR(5000 + host.guests().count(), 0.88 * 8500, 0.02 * 8500);
}

TEST_F(Gauge, ItsOwnSeatsGoByTheWholeReading) {
  begin(9400);
  const Homes homes = homes_of(settings);
  const HostBeat beat = StandIn(homes, 0, 0, gauge->trusted_phones(), look.at).beat(look.at);
  EXPECT_EQ(beat.carries, 9400);
  EXPECT_EQ(beat.room + beat.reserve, 0);
}

TEST_F(Gauge, ALoweredQuotaCountsThoughTheCpusIdle) {
  begin(100);
  look.cores = 1;
  EXPECT_EQ(after(1, 2), 5000);
  EXPECT_FALSE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, AgainstNeighboursItGoesByTheContestWhateverItsReceiversUse) {
  begin(100);
  after(1, 0);
  ASSERT_TRUE(gauge->needs_a_contest(look.at));
  gauge->note_contest(1, look.at);
  for (const double used : {0.0, 0.4, 1.0}) {
    EXPECT_EQ(after(1, used), kBesideAnEqual);
    EXPECT_FALSE(gauge->needs_a_contest(look.at));
  }
  after(1, 0);
  EXPECT_TRUE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, AContestIsHeldAgainAtOnceWhenRivalsTakeFarMore) {
  begin(100);
  after(1, 1.5);
  gauge->note_contest(1.9, look.at);
  after(1, 1.2);
  EXPECT_FALSE(gauge->needs_a_contest(look.at));
  after(1, 0.3);
  ASSERT_TRUE(gauge->needs_a_contest(look.at));
  gauge->note_contest(0.2, look.at);
  after(1, 0.3);
  EXPECT_FALSE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, AContestHoldsUntilItsNeighboursAreGone) {
  begin(100);
  after(1, 0);
  gauge->note_contest(2, look.at);
  EXPECT_EQ(after(1, 0), 10'000);
  after(1, 2);
  EXPECT_EQ(after(1, 0), 10'000);
  look.idle += 100ms;
  after(1, 2);
  EXPECT_NEAR(after(1, 0.2), 558, 1);
  EXPECT_TRUE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, NoContestWinsBackWhatAHypervisorSteals) {
  begin(100);
  look.stolen += 125ms;
  const std::uint32_t phones = after(1, 1.5);
  ASSERT_TRUE(gauge->needs_a_contest(look.at));
  gauge->note_contest(2, look.at);
  look.stolen += 125ms;
  EXPECT_EQ(after(1, 1.5), phones);
  EXPECT_LT(phones, 7500);
}

TEST_F(Gauge, AHostThatIsTooSlowForItsSeatsLeavesItselfTimeToCatchUp) {
  begin(8000);
  EXPECT_NEAR(after(1, 1.7), 8500, 1);
  EXPECT_NEAR(after(1, 1), kBesideAnEqual - (8000 - kBesideAnEqual) / 2.0, 1);
  EXPECT_EQ(after(1, 0.2), 0);
}

// The readings of a rented core, which then had time for 10,200 phones.
TEST_F(Gauge, AHalvedCoreIsNotOverrated) {
  settings.rooms[0] = {24'823, 0.874, kRoom.yardstick};
  look.cores = 1;
  begin(10'500);
  for (const double open : {0.35, 0.38, 0.42}) EXPECT_LT(after(1, open), 10'200);
}

TEST_F(Gauge, HostsThatShareCoresGetEqualPartsAndHoldNoContest) {
  settings.sharing = {2, 2, 1};
  look.cores = 4;
  begin(100);
  EXPECT_EQ(after(1, 4), 10'000);
  EXPECT_EQ(after(1, 2), kBesideAnEqual);
  EXPECT_NEAR(after(1, 0), 558, 1);
  EXPECT_FALSE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, NothingMovesOnACommonMachineThatSlows) {
  settings.sharing = {3, 3, 3};
  begin(100);
  EXPECT_TRUE(gauge->is_fixed());
  EXPECT_EQ(after(4, 0), 10'000);
}

TEST_F(Gauge, AHostThatWasNotTimedScalesTheRoomiestToItsOwnMachine) {
  settings.rooms[0].phones = 100;
  look.cores = 1;
  look.yardstick *= 2;
  begin(100, 7);
  EXPECT_NEAR(after(4, 1), 2500, 1);
}

TEST_F(Gauge, WithoutTheKernelsCountsItGoesByTheYardstick) {
  look.open.reset();
  look.yardstick *= 2;
  begin(100);
  EXPECT_NEAR(after(4, 0), 5000, 1);
}

TEST_F(Gauge, ALookTooSoonAfterAnotherIsNotCounted) {
  begin(100);
  look.at += 5ms;
  gauge->note(look);
  EXPECT_EQ(gauge->phones(), 10'000);
}

}  // namespace
}  // namespace layercast
