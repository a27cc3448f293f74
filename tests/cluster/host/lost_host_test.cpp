// The rule for hosts that do not come back, on made-up histories.
#include "cluster/host/drawn_faults.h"

namespace layercast {
namespace {

constexpr std::uint32_t kFeed = kHostToTower | kHostToRelays;

bool is_gone(const std::optional<Outcome>& outcome) {
  return outcome && outcome->absent == Absence::kGone;
}

class Losses : public Excuses {
 protected:
  // Long enough for a proof, and for what follows it.
  void draw_long_run() {
    draw_run();
    scenario.segments *= 2;
    hosts = 3 + random.below(2);
    linger = one_of<Duration>({0s, kLinkTimeout});
  }

  // Never the last, which shows that the feed works.
  std::uint32_t victims() { return 1 + random.below((1U << (hosts - 1)) - 1); }

  Breakdown loss_of(std::uint32_t struck, Duration from, Duration length = kForGood) {
    return {kMachineStays | one_of<std::uint32_t>({0, kNoNotice}), struck, from, length};
  }

  History history_of(const std::vector<Breakdown>& faults) const {
    return {scenario, hosts, faults, linger};
  }

  static testing::AssertionResult fails_at(HostSegment place, const History& history) {
    return testing::AssertionFailure()
           << "host " << place.first << ", segment " << place.second << ": " << history.describe();
  }

  template <typename Holds>
  static testing::AssertionResult everywhere(const History& history, const Holds& holds) {
    for (const auto& [place, outcome] : history.outcomes) {
      if (!holds(place, outcome)) return fails_at(place, history);
    }
    return testing::AssertionSuccess();
  }

  bool was_away(const History& history, HostSegment place) const {
    const auto [host, segment] = place;
    return history.was_away(
        host, scenario.start_of(segment) - ahead() - kStep,
        turn_of(scenario, segment).to + kSealDelay + kSpoolPatience + 2 * kStep);
  }

  testing::AssertionResult is_gone_only_if_away_and_unfed(const std::vector<Breakdown>& faults) {
    const History history = history_of(faults);
    return everywhere(history, [&](HostSegment place, const std::optional<Outcome>& outcome) {
      absences += is_gone(outcome) ? 1 : 0;
      return !is_gone(outcome) || (was_away(history, place) && !history.played.contains(place));
    });
  }

  Duration linger{};
};

TEST_F(Losses, LeaveNothingUnreportedAndDoubtOnlyNearTheirStart) {
  for (int trial = 0; trial < 200; ++trial) {
    draw_long_run();
    // One that is replaced must have left time for a proof.
    const auto loss =
        one_of<Breakdown>({{kMachineStays, victims(), between(-2s, 30s), kForGood},
                           {kMachineStays, victims(), between(-2s, 18s), between(12s, 16s)}});
    ASSERT_TRUE(everywhere(history_of({loss}), [&](HostSegment place, auto outcome) {
      absences += is_gone(outcome) ? 1 : 0;
      if (!outcome || is_sure_miss(outcome)) return false;
      return outcome->cause != Cause::kInDoubt ||
             scenario.start_of(place.second) < loss.from + ahead() + linger + 500ms;
    }));
  }
  EXPECT_GT(absences, 1000);
}

TEST_F(Losses, WithNoticeLeaveNoDoubtHoweverSoonTheHostIsReplaced) {
  for (int trial = 0; trial < 200; ++trial) {
    draw_long_run();
    linger = 0s;
    const Breakdown loss{kMachineStays | kNoNotice, victims(), between(0s, 30s),
                         one_of<Duration>({kForGood, between(kStep, 10s)})};
    ASSERT_TRUE(everywhere(history_of({loss}), [&](HostSegment /*place*/, auto outcome) {
      absences += is_gone(outcome) ? 1 : 0;
      return outcome && (outcome->absent != Absence::kPresent || outcome->cause == Cause::kNone);
    }));
  }
  EXPECT_GT(absences, 1000);
}

TEST_F(Losses, AmongAnyOtherFaultsExcuseOnlyTimeAway) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_long_run();
    std::vector<Breakdown> faults{loss_of(victims(), between(0s, 10s), between(kStep, 14s))};
    for (std::uint32_t more = 1 + random.below(4); more > 0; --more) {
      const Breakdown again = loss_of(victims(), between(0s, 20s), between(kStep, 9s));
      add_near_another(faults,
                       one_of<Breakdown>({back_end_fault(), own_fault(), witness_fault(), again}));
    }
    if (random.below(2) > 0) faults[0].length = kForGood;
    const History history = history_of(faults);
    ASSERT_TRUE(everywhere(history, [&](HostSegment place, auto outcome) {
      absences += is_gone(outcome) ? 1 : 0;
      return !is_gone(outcome) || was_away(history, place);
    }));
  }
  EXPECT_GT(absences, 1000);
}

TEST_F(Losses, ExcuseNothingThatAHostOrASubtreePlayedOutOfTheCollectorsReach) {
  for (int trial = 0; trial < 100; ++trial) {
    draw_long_run();
    const std::uint32_t subtree = victims();
    ASSERT_TRUE(
        is_gone_only_if_away_and_unfed({{kOtherRelays, subtree, -3s, kForGood},
                                        {kHostToCollectors, subtree, between(0s, 4s), kForGood},
                                        loss_of(subtree, between(10s, 18s))}));
  }
  EXPECT_GT(absences, 300);
}

TEST_F(Losses, NorThatAZonePlayedFromItsOwnTower) {
  for (int trial = 0; trial < 150; ++trial) {
    draw_long_run();
    Breakdown zone = zone_fault();
    zone.length = kForGood;
    ASSERT_TRUE(is_gone_only_if_away_and_unfed({zone}));
  }
  EXPECT_GT(absences, 300);
}

// Its batches would tell of the failure, but no collector can store them.
TEST_F(Losses, NorWhatAFailedFeedCostBeforeWhicheverWitnessesFail) {
  constexpr std::uint32_t kTowerAndTwoCollectors = 1U << kFirstTowerBit | 3U << kFirstCollectorBit;
  for (int trial = 0; trial < 200; ++trial) {
    draw_long_run();
    const Duration from = between(0s, 3s);
    auto faults = one_of<std::vector<Breakdown>>(
        {{},
         {{kCollectorRuns, kAll, from, 13s}},
         {{kTowerToCollectors, 6, from, 13s}, {kHostToFirstCollector, 1, from, 13s}},
         {{kZoneLink, kTowerAndTwoCollectors, from, 13s}, {kCollectorRuns, 4, from, 13s}}});
    faults.push_back({kFeed, 1, from, kForGood});
    faults.push_back({kCollectorStores, kAll, from, 13s});
    faults.push_back(loss_of(1, from + 12s));
    ASSERT_TRUE(is_gone_only_if_away_and_unfed(faults));
  }
  EXPECT_GT(absences, 300);
}

TEST_F(Losses, NorTheTimeInWhichASuccessorCannotReport) {
  for (int trial = 0; trial < 200; ++trial) {
    draw_long_run();
    const Breakdown loss = loss_of(1, between(0s, 2s), 12s);
    const Duration back = loss.from + loss.length;
    const Duration search = between(3s, 9s);
    auto faults = one_of<std::vector<Breakdown>>(
        {{{kFeed, 1, back, kForGood}},
         {{kFeed, 1, back, kForGood}, {kCollectorRuns, kAll, back, search}},
         {{kHostToCollectors, 1, back, kForGood}},
         {{kFeed, 1, back, search}, {kMachineStays, 1, back + search, kStep}}});
    faults.push_back(loss);
    ASSERT_TRUE(is_gone_only_if_away_and_unfed(faults));
  }
  EXPECT_GT(absences, 300);
}

TEST_F(Losses, NorThatOfOneWhichIsItselfReplacedUnderALongSpread) {
  scenario = {.segments = 14, .budget = 40};
  scenario.segment_ms = 2000;
  scenario.deadline_ms = 8000;
  scenario.spread_ms = 7000;
  hosts = 3;
  for (Duration search = 9s; search < 11s; search += 2 * kStep) {
    const History history = history_of(
        {loss_of(1, -2s, 16s), {kFeed, 1, 14s, search}, {kMachineStays, 1, 14s + search, kStep}});
    ASSERT_TRUE(is_gone(history.outcomes.at({0, 2}))) << history.describe();
    // Its slots left from 14 to 16 s.
    ASSERT_FALSE(is_gone(history.outcomes.at({0, 8}))) << history.describe();
  }
}

TEST_F(Losses, NorThatOfOneWhichSearchesBetweenAGoodbyeAndAStart) {
  for (int trial = 0; trial < 50; ++trial) {
    draw_long_run();
    const Breakdown search{kFeed, 1, between(1s, 15s), between(3s, 8s)};
    const Duration end = search.from + search.length;
    const History history = history_of({{kMachineStays | kNoNotice, 1, search.from - 100ms, 100ms},
                                        search,
                                        {kMachineStays, 1, end, kStep}});
    ASSERT_TRUE(everywhere(history, [&](HostSegment place, auto outcome) {
      const Duration sent = scenario.start_of(place.second) - ahead();
      if (place.first != 0 || sent < search.from + 1s || sent > end - 500ms) return true;
      ++misses;
      return !is_gone(outcome);
    }));
  }
  EXPECT_GT(misses, 50);
}

TEST_F(Losses, NorWhatOnePlayedJustAfterAGoodbye) {
  for (int trial = 0; trial < 100; ++trial) {
    draw_long_run();
    const Duration at = between(0s, 28s);
    ASSERT_TRUE(is_gone_only_if_away_and_unfed(
        {{kMachineStays | kNoNotice, 1, at, 100ms}, {kHostToCollectors, 1, at + kStep, kForGood}}));
  }
}

TEST_F(Losses, NorABlockThatTheFeedHadLostOrLostForAll) {
  for (int trial = 0; trial < 150; ++trial) {
    draw_long_run();
    auto failure = one_of<Breakdown>({back_end_fault(), {kFeed, 1, between(0s, 2s), 8s}});
    failure.from += 10s;
    const Breakdown loss = loss_of(1, one_of<Duration>({0s, failure.from + between(2s, 8s)}));
    const History before = history_of({failure});
    ASSERT_TRUE(everywhere(history_of({failure, loss}), [&](HostSegment place, auto outcome) {
      const bool had_ended = scenario.times().block_end(place.second) <= loss.from;
      if (!is_sure_miss(before.outcomes.at(place)) || (failure.struck != kAll && !had_ended)) {
        return true;
      }
      ++misses;
      return !is_gone(outcome);
    }));
  }
  EXPECT_GT(misses, 1000);
}

TEST_F(Losses, AreNotAssumedOfHostsThatTheBackEndCannotReach) {
  for (int trial = 0; trial < 50; ++trial) {
    draw_long_run();
    const Breakdown uplink{kHostToTower | kHostToCollectors, kAll, between(0s, 24s), kForGood};
    ASSERT_TRUE(everywhere(history_of({uplink}), [&](HostSegment place, auto outcome) {
      return scenario.start_of(place.second) < uplink.from || !outcome;
    }));
  }
}

TEST_F(Losses, NorOfAHostThatIsFedOrWhoseSupervisorIsHeard) {
  for (int trial = 0; trial < 100; ++trial) {
    draw_long_run();
    const auto fault =
        one_of<Breakdown>({{kHostRuns | kNoSupervisor, 1, between(0s, 26s), kForGood},
                           {kHostToCollectors, 1, between(0s, 26s), kForGood},
                           {kHostToCollectors | kHostToTower, 1, between(0s, 4s), kForGood}});
    ASSERT_TRUE(everywhere(history_of({fault}), [&](HostSegment place, auto outcome) {
      return place.first != 0 || scenario.start_of(place.second) < fault.from || !outcome;
    }));
  }
}

TEST_F(Losses, ByAHostsOwnFaultAreFailures) {
  for (int trial = 0; trial < 100; ++trial) {
    draw_long_run();
    linger = 0s;  // Its kernel closes the links.
    const Duration at = between(0s, 26s);
    const History history = history_of({{kHostLives | kNoCrash, 1, at, kForGood},
                                        {kNoSupervisor, 1, at, one_of<Duration>({1s, kForGood})}});
    ASSERT_TRUE(everywhere(history, [&](HostSegment place, auto outcome) {
      return history.played.contains(place) || outcome == Outcome{0, Cause::kFailed};
    }));
  }
}

TEST_F(Losses, AreNoFailuresOnceTheHostHasRecoveredFromItsCrash) {
  scenario = {.segments = 20, .budget = 20};
  hosts = 3;
  const History history =
      history_of({{kHostLives | kNoCrash, 1, -1500ms, 200ms}, {kMachineStays, 1, 500ms, kForGood}});
  EXPECT_TRUE(is_gone(history.outcomes.at({0, 10})));
}

TEST_F(Losses, ThatReportsAfterTheVerdictDisproveHidNoMiss) {
  for (int trial = 0; trial < 150; ++trial) {
    draw_long_run();
    const Breakdown zone = zone_fault();
    Breakdown away = one_of<Breakdown>({zone, own_fault()});
    away.struck = zone.struck;
    away.length = 45s;
    std::vector<Breakdown> faults{away};
    if (random.below(2) > 0) add_near_another(faults, back_end_fault());
    const History history = history_of(faults);
    ASSERT_TRUE(everywhere(history, [&](HostSegment place, auto outcome) {
      if (!is_gone(history.first_outcomes.at(place))) return true;
      ++absences;
      return outcome && !is_sure_miss(outcome) && !is_gone(outcome);
    }));
  }
  EXPECT_GT(absences, 1000);
}

}  // namespace
}  // namespace layercast
