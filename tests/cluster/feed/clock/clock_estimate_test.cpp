#include "cluster/feed/clock/clock_estimate.h"

#include <gtest/gtest.h>

#include <array>

#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A machine whose boot clock is off by a constant and runs at its own rate.
struct Machine {
  Instant clock_at(Duration run_time) const {
    return Instant(offset + run_time + run_time * parts_per_million / 1'000'000);
  }

  Duration offset{};
  int parts_per_million = 0;
  ClockEstimate estimate;
};

TimeAnswer exact_answer(Instant asked, Duration time) { return {asked, time, time}; }

void expect_true_bounds(const Machine& machine, Duration run_time) {
  const RunClock& clock = *machine.estimate.clock();
  ASSERT_LE(clock.at_least(machine.clock_at(run_time)), run_time);
  ASSERT_GE(clock.at_most(machine.clock_at(run_time)), run_time);
}

TEST(ClockEstimate, HoldsTheTruthThroughAMatchOfDriftPausesAndLopsidedDelays) {
  Random random(Stream::kSpareRelays, {1});
  const auto delay = [&random]() -> Duration {
    const bool paused = random.below(100) == 0;
    return std::chrono::microseconds(random.below(paused ? 20'000'000 : 2000));
  };
  Machine tower{.offset = 1000h, .parts_per_million = 190};
  Machine host{.offset = 3min, .parts_per_million = -190};

  for (Duration time = -1s; time < 90min; time += 1s) {
    Instant asked = tower.clock_at(time);
    const TimeAnswer from_operator = exact_answer(asked, time += delay());
    ASSERT_TRUE(tower.estimate.learn(from_operator, tower.clock_at(time += delay())));
    expect_true_bounds(tower, time);

    asked = host.clock_at(time);
    const Instant answered = tower.clock_at(time += delay());
    const RunClock& clock = *tower.estimate.clock();
    ASSERT_TRUE(host.estimate.learn({asked, clock.at_least(answered), clock.at_most(answered)},
                                    host.clock_at(time += delay())));
    expect_true_bounds(host, time);
    expect_true_bounds(host, time + 10min);
  }
}

TEST(ClockEstimate, IsAsTightAsItsQuickestRoundTrip) {
  ClockEstimate estimate;
  estimate.learn(exact_answer(Instant(0s), 5s), Instant(3s));
  EXPECT_GE(estimate.clock()->doubt(Instant(3s)), 3s);
  estimate.learn(exact_answer(Instant(4s), 9s), Instant(4s + 1ms));
  estimate.learn(exact_answer(Instant(5s), 10s + 400ms), Instant(6s));
  EXPECT_LT(estimate.clock()->doubt(Instant(6s)), 2ms);
}

TEST(ClockEstimate, FollowsAPeerThatContradictsItUnlessThatOneWasFrozen) {
  ClockEstimate estimate;
  const auto after_answer = [&](Duration now, Duration time) {
    EXPECT_FALSE(estimate.learn(exact_answer(Instant(now), time), Instant(now)));
    EXPECT_LT(estimate.clock()->doubt(Instant(now)), 1ms);
    return std::chrono::round<std::chrono::milliseconds>(estimate.clock()->at_most(Instant(now)));
  };
  estimate.learn(exact_answer(Instant(0s), 0s), Instant(0s));
  EXPECT_EQ(after_answer(1s, 6s), 6s);
  EXPECT_EQ(after_answer(2s, 6990ms), 6990ms);
  EXPECT_EQ(after_answer(3s, 3s), 7990ms);
}

// A host of the first tier, whose peers are asked once a second.
class Vote : public testing::Test {
 protected:
  // Each peer's time is off by so much. Returns by how much the host's then is.
  std::chrono::milliseconds after(int rounds, std::array<Duration, 3> errors) {
    for (int round = 0; round < rounds; ++round) {
      now += 1s;
      for (std::size_t peer = 0; peer < peers.size(); ++peer) {
        estimate.learn(exact_answer(Instant(now), now + errors.at(peer)), Instant(now),
                       peers.at(peer));
      }
    }
    return error();
  }
  std::chrono::milliseconds error() const {
    return std::chrono::round<std::chrono::milliseconds>(estimate.clock()->at_most(Instant(now)) -
                                                         now);
  }

  const std::array<TimeSource, 3> peers{TimeSource{"tower-1", TimeRank::kTower},
                                        TimeSource{"tower-2", TimeRank::kTower},
                                        TimeSource{"host-2", TimeRank::kRelay}};
  const TimeSource child{"host-9", TimeRank::kHearsay};
  ClockEstimate estimate;
  Duration now{};
};

TEST_F(Vote, OnePeerWithAFastOrFrozenClockIsOutvoted) {
  for (const std::size_t faulty : {0, 1, 2}) {
    for (const Duration gain : {83ms, -83ms, 1000ms}) {
      std::array<Duration, 3> errors{};
      after(1, errors);
      for (int second = 0; second < 30; ++second) {
        errors.at(faulty) += gain;
        ASSERT_EQ(after(1, errors), 0ms);
      }
    }
  }
}

TEST_F(Vote, APeerCannotDragTheClockAwayInSmallSteps) {
  after(1, {});
  for (int step = 1; step < 100; ++step) {
    estimate.learn(exact_answer(Instant(now), now + step * 40ms), Instant(now), peers[2]);
  }
  EXPECT_LE(error(), 50ms);
  EXPECT_EQ(after(1, {}), 0ms);
}

TEST_F(Vote, PeersThatAgreeAreFollowedForwardsAtOnceAndBackwardsIfTheyInsist) {
  after(1, {});
  EXPECT_EQ(after(1, {5s, 5s, 5s}), 5s);
  EXPECT_GE(after(3, {}), 5s);
  EXPECT_EQ(after(3, {}), 0s);
}

TEST_F(Vote, AChildMayStartAClockAndNeverMoveOne) {
  estimate.learn(exact_answer(Instant(now), 1000s), Instant(now), child);
  EXPECT_EQ(error(), 1000s);
  EXPECT_EQ(after(1, {}), 0s);
  now += 1min;
  EXPECT_FALSE(estimate.learn(exact_answer(Instant(now), 1000s), Instant(now), child));
  EXPECT_LT(error(), 20ms);
}

TEST(ClockEstimate, TowersThatRestartInTurnWithoutTheOperatorGatherNoDoubtOverAMatch) {
  constexpr Duration kDelay = 40ms;
  std::array towers{Machine{.parts_per_million = 95}, Machine{.parts_per_million = -95}};
  towers[1].estimate.learn(exact_answer(Instant(0s), 0s), Instant(0s));
  for (Duration time = 1s; time <= 90min; time += 1s) {
    if (time % 2min == 0s) towers.at(time / 2min % 2).estimate = {};
    for (const std::size_t asker : {0, 1}) {
      Machine& tower = towers.at(asker);
      const Machine& other = towers.at(1 - asker);
      const Instant answered = other.clock_at(time + kDelay);
      const Instant now = tower.clock_at(time + 2 * kDelay);
      tower.estimate.hold_over(now);
      if (const std::optional<RunClock>& clock = other.estimate.clock()) {
        tower.estimate.learn(
            {tower.clock_at(time), clock->at_least(answered), clock->at_most(answered)}, now);
      }
      ASSERT_LT(tower.estimate.clock()->doubt(now), 110ms + 2 * kDelay);
    }
  }
}

TEST(ClockEstimate, ATowerWithoutTheOperatorKeepsBoundsThatLetItAir) {
  Machine tower;
  tower.estimate.learn(exact_answer(Instant(0s), 0s), Instant(1ms));
  for (Duration time = 1s; time <= 90min; time += 1s) tower.estimate.hold_over(Instant(time));
  expect_true_bounds(tower, 90min);
  EXPECT_LT(tower.estimate.clock()->doubt(Instant(90min)), 110ms);
}

TEST(ClockEstimate, HoldingOverHardlyTrimsASlowRoundTripsDoubtBeforeTheNextAnswer) {
  ClockEstimate estimate;
  estimate.learn(exact_answer(Instant(0s), 0s), Instant(5s));
  for (const Duration time : {5s, 6s}) estimate.hold_over(Instant(time));
  EXPECT_GE(estimate.clock()->doubt(Instant(6s)), 5s - 5ms);
}

}  // namespace
}  // namespace layercast
