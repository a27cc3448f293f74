#include "cluster/host/speed/speed_gauge.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr HostRoom kRoom{10'000, 2, 20us};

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
  EXPECT_EQ(after(1, 0.5), 2500);
  EXPECT_EQ(after(1, 2), 10'000);
}

TEST_F(Gauge, SlowerCoresShowWithinASecond) {
  begin(100);
  look.yardstick *= 2;
  EXPECT_NEAR(after(4, 2), 5000, 1);
  look.yardstick /= 10;
  EXPECT_EQ(after(4, 2), 12'500);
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
    EXPECT_EQ(after(1, used), 5000);
    EXPECT_FALSE(gauge->needs_a_contest(look.at));
  }
  after(1, 0);
  EXPECT_TRUE(gauge->needs_a_contest(look.at));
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
  EXPECT_NEAR(after(1, 0.2), 1000, 1);
  EXPECT_TRUE(gauge->needs_a_contest(look.at));
}

TEST_F(Gauge, AHostThatIsTooSlowForItsSeatsLeavesItselfTimeToCatchUp) {
  begin(8000);
  EXPECT_NEAR(after(1, 1.7), 8500, 1);
  EXPECT_EQ(after(1, 1), 3500);
  EXPECT_EQ(after(1, 0.2), 0);
}

TEST_F(Gauge, HostsThatShareCoresGetEqualPartsAndHoldNoContest) {
  settings.sharing = {2, 2, 1};
  look.cores = 4;
  begin(100);
  EXPECT_EQ(after(1, 4), 10'000);
  EXPECT_EQ(after(1, 2), 5000);
  EXPECT_NEAR(after(1, 0), 1000, 1);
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
