#include "cluster/feed/clock/clock_estimate.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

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

TEST_F(Vote, ATowerFollowsAnOperatorThatSlipsOnlyOnceThatHasHadTimeToAsk) {
  const TimeSource the_operator{"operator", TimeRank::kOperator, /*is_constant=*/true};
  const auto hear = [&](Duration later, Duration lag) {
    now += later;
    estimate.learn(exact_answer(Instant(now), now - lag), Instant(now), the_operator);
    return error();
  };
  hear(1s, 0ms);
  EXPECT_EQ(hear(1s, 45ms), 0ms);
  EXPECT_EQ(hear(1ms, 45ms), 0ms);
  EXPECT_EQ(hear(1s, 45ms), -45ms);
  EXPECT_EQ(hear(1s, 48ms), -48ms);
}

// V170
TEST_F(Vote, AQuestionThatWaitsOutAPeersFreezeDoesNotPutTheClockBack) {
  const TimeSource keeper{"operator"};
  const TimeSource newcomer{"host-3", TimeRank::kRelay};
  for (const TimeSource& frozen : {peers[0], peers[2], keeper, newcomer}) {
    for (const Duration freeze : {55ms, 90ms, 600ms, 2000ms}) {
      for (Duration before = 0ms; before < std::min<Duration>(freeze, 70ms); before += 7ms) {
        SCOPED_TRACE(frozen.name + " " + std::to_string(freeze / 1ms) + " " +
                     std::to_string(before / 1ms));
        estimate = {};
        after(2, {});
        estimate.learn(exact_answer(Instant(now), now), Instant(now), keeper);
        estimate.learn(exact_answer(Instant(now + before), now), Instant(now + freeze), frozen);
        now += freeze + 1ms;
        estimate.learn(exact_answer(Instant(now), now - freeze), Instant(now), frozen);
        // A first answer may be slow for its distance.
        EXPECT_LE(now - estimate.clock()->at_least(Instant(now)),
                  frozen.name == newcomer.name ? kMostSlip + 1ms : 1ms);
        EXPECT_EQ(after(frozen.name == newcomer.name ? 3 : 1, {}), 0ms);
        EXPECT_FALSE(estimate.leaps().lapse());
      }
    }
  }
}

TEST_F(Vote, PeersThatAgreeAreFollowedForwardsAtOnceAndBackwardsIfTheyInsist) {
  after(1, {});
  EXPECT_EQ(after(1, {5s, 5s, 5s}), 5s);
  EXPECT_GE(after(3, {}), 5s);
  EXPECT_EQ(after(3, {}), 0s);
}

TEST_F(Vote, APeerConfirmsNothingIfItLagsOrDoesNotOutvoteThoseAheadOfIt) {
  const auto tell = [&](const TimeSource& peer, Duration error) {
    const Duration time = now + error;
    estimate.learn({Instant(now), time, time, {{Instant(now), time}}}, Instant(now), peer);
    std::set<Duration> errors;
    for (const ClockReading& one : estimate.readings(Instant(now))) {
      errors.insert(one.at_most - one.at.time_since_epoch());
    }
    return errors;
  };
  EXPECT_EQ(tell(peers[0], 0s), std::set<Duration>{0s});
  EXPECT_EQ(tell(peers[1], 1s), std::set<Duration>{1s});
  EXPECT_EQ(tell(peers[2], 0s), (std::set<Duration>{0s, 1s}));
  EXPECT_EQ(tell(peers[1], -1s), std::set<Duration>{0s});
  EXPECT_FALSE(estimate.operators_reading(Instant(now)));
  tell({"operator"}, 0s);
  EXPECT_FALSE(estimate.operators_reading(Instant(now)));
  estimate.take_operators({Instant(now), now});
  EXPECT_TRUE(estimate.operators_reading(Instant(now + 1s)));
  EXPECT_FALSE(estimate.operators_reading(Instant(now + 3s)));
}

TEST(ClockEstimate, ATowersOwnReadingIsAsOldAsTheQuestionsThatSecondIt) {
  ClockEstimate estimate;
  const auto seconded_as_of = [&](const TimeSource& peer, Duration asked, Duration error = {}) {
    estimate.learn(exact_answer(Instant(asked), asked + error), Instant(asked), peer);
    return estimate.seconded_reading(Instant(asked)).value_or(ClockReading()).at;
  };
  EXPECT_EQ(seconded_as_of({"store-1", TimeRank::kRelay}, 1s), Instant());
  EXPECT_EQ(seconded_as_of({"store-2", TimeRank::kRelay}, 2s), Instant(1s));
  EXPECT_EQ(seconded_as_of({"tower-2", TimeRank::kTower}, 3s), Instant(3s));
  EXPECT_EQ(seconded_as_of({"store-1", TimeRank::kRelay}, 4s), Instant(3s));
  EXPECT_EQ(seconded_as_of({"store-2", TimeRank::kRelay}, 5s, 1s), Instant(3s));
}

TEST(ClockEstimate, ASlowWayToTheOperatorDoesNotLoosenItsReading) {
  ClockEstimate estimate;
  estimate.learn(exact_answer(Instant(1s), 1s), Instant(1s));
  estimate.learn(exact_answer(Instant(2s), 2700ms), Instant(2700ms));
  estimate.take_operators({Instant(2s), 2700ms});
  const ClockReading reading = estimate.operators_reading(Instant(3s)).value();
  EXPECT_EQ(reading.at, Instant(2s));
  EXPECT_GE(reading.at_most, 2s);
  EXPECT_LT(reading.at_most, 2001ms);
}

TEST(ClockEstimate, SlowQuestionsLoosenNoReadingForLongAndSlowAnswersHideNoFreeze) {
  // How late the last reading makes this clock look.
  const auto lag = [](Duration out, Duration back, Duration freeze, int answers,
                      Duration wall_step = {}) {
    ClockEstimate estimate;
    const TimeSource tower{"tower-1", TimeRank::kTower};
    estimate.learn(exact_answer(Instant(), 0s), Instant(), tower);
    estimate.note_wall_lead(wall_step);
    Instant now;
    for (int turn = 1; turn <= answers; ++turn) {
      const Instant asked(turn * 2s);
      const Duration time = turn * 2s + out + freeze;
      now = asked + out + back;
      estimate.learn({asked, time, time, {{asked, time}}}, now, tower);
    }
    const ClockReading reading = estimate.readings(now).at(0);
    return reading.at > Instant() ? reading.at_most - reading.at.time_since_epoch() : 1h;
  };
  EXPECT_LE(lag(700ms, 0s, 0s, 2), kMostSlip);
  EXPECT_GE(lag(700ms, 0s, 300ms, 3), 300ms);
  EXPECT_GE(lag(0s, 700ms, 300ms, 3), 300ms);
  EXPECT_GE(lag(700ms, 700ms, 300ms, 3), 300ms);
  EXPECT_GE(lag(0s, 700ms, 700ms, 1), 700ms);
  EXPECT_GE(lag(0s, 700ms, 700ms, 3, 700ms), 700ms) << "the wall clock shows this freeze";
  EXPECT_LE(lag(700ms, 0s, 0s, 3, 1h), kMostSlip);
  EXPECT_LE(lag(700ms, 0s, 0s, 3, -700ms), kMostSlip);
}

TEST(ClockEstimate, AnswersThatWereHeldUpDoNotVouchForATowersOwnClock) {
  ClockEstimate estimate;
  const TimeSource other{"tower-2", TimeRank::kTower};
  for (const TimeSource& peer : {TimeSource(), other}) {
    estimate.learn(exact_answer(Instant(1s), 1s), Instant(1s), peer);
    estimate.learn(exact_answer(Instant(2s), 2400ms), Instant(2900ms), peer);
  }
  const ClockReading operators{Instant(2s), 2400ms};
  estimate.take_operators(operators);
  EXPECT_EQ(estimate.towers_reading(Instant(3s)), operators);

  for (const Duration asked : {3s, 4s}) {
    estimate.learn(exact_answer(Instant(asked), asked + 400ms), Instant(asked), other);
  }
  EXPECT_EQ(estimate.towers_reading(Instant(4s)), (ClockReading{Instant(4s), 4400ms}));
}

TEST(ClockEstimate, ATowersReadingSaysForHowLongOnlyMembersHaveSecondedIt) {
  ClockEstimate estimate;
  const auto alone_for = [&](Duration time) {
    for (const char* member : {"store-1", "store-2", "store-3"}) {
      estimate.learn(exact_answer(Instant(time), time), Instant(time), {member, TimeRank::kRelay});
    }
    return estimate.seconded_reading(Instant(time)).value().alone_for;
  };
  EXPECT_GT(alone_for(1s), 1000h);
  estimate.learn(exact_answer(Instant(2s), 2s), Instant(2s), {"tower-2", TimeRank::kTower});
  EXPECT_EQ(alone_for(2s), 0s);
  EXPECT_EQ(alone_for(5s), 3s);
}

// How late the tightest reading makes this clock look. The operator is heard at first, and then
// questions take longer by `growth`.
Duration lag_without_the_operator(Duration out, Duration back, Duration growth, Duration freeze) {
  ClockEstimate estimate;
  const auto ask_tower = [&](Duration asked, Duration way_out, Duration lost) {
    const Duration time = asked + way_out + lost;
    estimate.learn({Instant(asked), time, time, {{Instant(asked), time}}},
                   Instant(asked + way_out + back), {"tower-1", TimeRank::kTower});
  };
  estimate.learn(exact_answer(Instant(), 0s), Instant());
  ask_tower(0s, out, 0s);
  estimate.learn(exact_answer(Instant(1s), 1s), Instant(1s));
  estimate.take_operators({Instant(1s), 1s});
  for (const Duration asked : {4s, 5s, 6s}) ask_tower(asked, out + growth, freeze);
  Duration lag = Duration::max();
  for (const auto& [at, at_most, alone_for, tower] : estimate.readings(Instant(7s))) {
    if (at > Instant(4s)) lag = std::min(lag, at_most - at.time_since_epoch());
  }
  return lag;
}

TEST(ClockEstimate, AReadingShowsAFreezeAndNotTheWayOfItsQuestion) {
  for (const Duration out : {0ms, 20ms, 150ms}) {
    for (const Duration back : {0ms, 20ms, 150ms}) {
      for (const Duration growth : {0ms, 10ms, 70ms, 700ms}) {
        for (const Duration freeze : {0ms, 15ms, 400ms}) {
          EXPECT_NEAR(to_seconds(lag_without_the_operator(out, back, growth, freeze)),
                      to_seconds(freeze), 0.002);
        }
      }
    }
  }
}

TEST_F(Vote, BothTowersWinATieWithAnOperatorAndARelayThatStoodStill) {
  after(1, {});
  estimate.learn(exact_answer(Instant(now), now), Instant(now), {"operator"});
  EXPECT_EQ(after(1, {5s, 5s, 0s}), 5s);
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
