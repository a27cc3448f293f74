#include "cluster/feed/clock/leap_record.h"

#include <gtest/gtest.h>

#include <initializer_list>

#include "cluster/feed/clock/clock_estimate.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFreeze = 3s;

// Its boot clock reads the run time, less the freeze once that has struck.
struct Keeper {
  void hear(std::initializer_list<TimeSource> peers, Duration now, Duration ahead = {},
            std::optional<Lapse> lapse = {}) {
    for (TimeSource peer : peers) {
      peer.is_constant = !is_host;
      estimate.learn({Instant(now), now + ahead, now + ahead, {}, {}, lapse}, Instant(now), peer);
    }
  }
  std::optional<Lapse> lapse() const { return estimate.leaps().lapse(); }
  std::optional<LeapRecord::Behind> behind() const { return estimate.leaps().behind_with_a_peer(); }

  bool is_host = false;
  ClockEstimate estimate;
};

class Leaps : public testing::Test {
 protected:
  const TimeSource the_operator{"operator"};
  const TimeSource tower_1{"tower-1", TimeRank::kTower};
  const TimeSource tower_2{"tower-2", TimeRank::kTower};
  const TimeSource store_1{"store-1", TimeRank::kRelay};
  const TimeSource store_2{"store-2", TimeRank::kRelay};
  Keeper tower;
  Keeper host{.is_host = true};
};

TEST_F(Leaps, ATowerWasRightWhenThoseThatShowItsLeapLastAgreed) {
  tower.hear({the_operator, tower_2, store_1, store_2}, 1s);
  tower.hear({store_1, store_2}, 8s);
  tower.hear({the_operator}, 9s, kFreeze);
  EXPECT_EQ(tower.lapse(), (Lapse{1s, 12s}));
}

TEST_F(Leaps, PeersThatAreLongDeadLengthenNoLapse) {
  tower.hear({the_operator, tower_2, store_1, store_2}, 1s);
  tower.hear({store_1, store_2}, 100s);
  tower.hear({store_1, store_2}, 101s, kFreeze);
  EXPECT_EQ(tower.lapse(), (Lapse{100s, 104s}));
}

TEST_F(Leaps, ASlowAnswerCountsUnlessItCouldHideTheLeap) {
  for (const auto& [each_way, from] : {std::pair(200ms, 100s), std::pair(3100ms, 1s)}) {
    tower = {};
    tower.hear({the_operator}, 1s);
    tower.estimate.learn({Instant(100s), 100s + each_way, 100s + each_way},
                         Instant(100s + 2 * each_way), {.name = "operator", .is_constant = true});
    tower.hear({the_operator}, 110s, kFreeze);
    EXPECT_EQ(std::chrono::round<std::chrono::seconds>(tower.lapse().value().from), from);
  }
}

TEST_F(Leaps, MembersThatLeaptFirstSayHowLongTheyWereBehind) {
  tower.hear({store_1, store_2}, 8s);
  tower.hear({store_1, store_2}, 9s, kFreeze, Lapse{1s, 11s});
  EXPECT_EQ(tower.lapse(), (Lapse{1s, 12s}));
}

TEST_F(Leaps, AHostTakesOnItsTowersLapseWhoeverShowsItsLeap) {
  host.hear({the_operator, tower_1, tower_2}, 1s);
  host.hear({tower_1}, 8s);
  host.hear({the_operator}, 9s, kFreeze);
  host.hear({tower_1}, 9100ms);
  EXPECT_EQ(host.lapse(), (Lapse{8s, 12s}));
  EXPECT_FALSE(host.behind());

  host.hear({tower_1}, 10s, kFreeze, Lapse{1s, 12500ms});
  EXPECT_EQ(host.lapse(), (Lapse{1s, 12s}));
  const LeapRecord::Behind behind = host.behind().value();
  EXPECT_LE(behind.since, Instant(1s));
  EXPECT_EQ(behind.until, Instant(9s));
  EXPECT_GE(behind.by, kFreeze);
}

TEST_F(Leaps, ATowersLapseIsNothingToAHostThatDidNotShareIt) {
  host.hear({tower_1}, 2s);
  host.hear({tower_1}, 20s, {}, Lapse{1s, 12s});
  EXPECT_FALSE(host.lapse());
  host.hear({tower_1}, 30s, kFreeze, Lapse{1s, 12s});
  EXPECT_EQ(host.lapse(), (Lapse{20s, 33s}));
  EXPECT_FALSE(host.behind());
}

TEST_F(Leaps, ATowersLapseTakesBackNothingThatASoundPeerConfirmed) {
  host.hear({tower_1, tower_2}, 2s);
  host.hear({tower_2}, 11s);
  host.hear({tower_2}, 12s, kFreeze);
  host.hear({tower_1}, 13s, kFreeze, Lapse{1s, 15500ms});
  EXPECT_EQ(host.lapse(), (Lapse{11s, 15s}));
  EXPECT_FALSE(host.behind());
}

TEST_F(Leaps, ButAPeerThatHasRestartedSinceMayHaveForgottenItsLapse) {
  host.hear({tower_1, tower_2}, 2s);
  host.hear({tower_2}, 11s);
  host.estimate.learn(
      {.asked = Instant(12s), .at_least = 15s, .at_most = 15s, .kept_since = 14500ms}, Instant(12s),
      tower_2);
  host.hear({tower_1}, 13s, kFreeze, Lapse{1s, 15500ms});
  EXPECT_EQ(host.lapse(), (Lapse{1s, 15s}));
  EXPECT_TRUE(host.behind());
}

}  // namespace
}  // namespace layercast
