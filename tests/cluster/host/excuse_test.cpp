// The rules of absence together, on made-up histories. The truth comes from the faults alone.
#include <algorithm>

#include "cluster/host/drawn_faults.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST_F(Excuses, NoSmallFaultExcusesWhatTheBackEndCostUnlessTogetherTheyCutAHostFromEverybody) {
  std::size_t checked = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    draw_run();
    const Breakdown cause = back_end_fault();
    const Breakdown small = small_fault();
    ASSERT_TRUE(History(scenario, hosts, {small}).lacking.empty()) << trial;
    const History before(scenario, hosts, {cause});
    const History after(scenario, hosts, {cause, small});
    if (before.isolated.empty()) {
      ASSERT_EQ(before.counted, before.lacking) << trial;
    }
    for (const auto& [host, segment] : before.counted) {
      // A tower's pause may outlast the lack of a plan.
      if (after.isolated.contains(host) || !after.lacking.contains({host, segment})) continue;
      ++checked;
      ASSERT_TRUE(after.counted.contains({host, segment}))
          << "trial " << trial << ": parts " << cause.parts << " and " << small.parts;
    }
  }
  EXPECT_GT(checked, 10'000);
}

TEST_F(Excuses, AllThatAPauseOrACutCostsByItselfIsExcused) {
  std::size_t checked = 0;
  for (int trial = 0; trial < 500; ++trial) {
    draw_run();
    const Breakdown outage{one_of<std::uint32_t>({kHostRuns, kHostsLinks}), some(),
                           between(-2s, 8s), between(kStep, 6s)};
    const History history(scenario, hosts, {outage});
    checked += history.lacking.size();
    ASSERT_TRUE(history.counted.empty()) << "trial " << trial << ": parts " << outage.parts;
  }
  EXPECT_GT(checked, 1000);
}

TEST_F(Excuses, AnAbsentPhoneWasAwayOrWithinTheAllowanceOfAKill) {
  for (int trial = 0; trial < 4000; ++trial) {
    draw_run();
    std::vector<Breakdown> outages{back_end_fault()};
    for (std::uint32_t more = 1 + random.below(4); more > 0; --more) {
      const Breakdown restart{one_of<std::uint32_t>({kHostLives, kHostHasPower}), some(), 4s,
                              100ms};
      add_near_another(outages, one_of<Breakdown>({restart, restart, own_fault(), witness_fault(),
                                                   witness_fault()}));
    }
    ASSERT_TRUE(excuses_only_time_away(outages)) << "trial " << trial;
  }
  EXPECT_GT(absences, 5000);
}

// These take too many faults at once for the dice.
TEST_F(Excuses, AlsoIfItsDiskHangsUntilItsPowerFailsAndItsWitnessesFailToo) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    hosts = 2;
    const Duration from = between(0s, 6s);
    const Breakdown feed{kHostToTower | kHostToRelays, 1, 0s, 11s};
    auto outages =
        one_of<std::vector<Breakdown>>({{feed, {kCollectorRuns, kAll, from, 11s - from}},
                                        {feed, {kCollectorStores, kAll, from, 11s - from}},
                                        {{kHostToCollectors, 1, from, 11s - from}}});
    outages.push_back({kDiskSyncs, 1, 0s, 10s});
    outages.push_back({kHostHasPower, 1, 10s, 1s});
    ASSERT_TRUE(excuses_only_time_away(outages)) << "trial " << trial;
  }
}

TEST_F(Excuses, CollectorsThatStutterExcuseNoFailedFeed) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    hosts = 2;
    std::vector<Breakdown> outages{{kHostToTower | kHostToRelays, 1, between(0s, 4s), 8s}};
    const Duration period = 250ms * (3 + random.below(3));
    for (Duration at = kStep; at < 14s; at += period) {
      outages.push_back({kCollectorRuns, kAll, at, period - kRedial - 2 * kStep});
    }
    ASSERT_TRUE(excuses_only_time_away(outages)) << "trial " << trial;
  }
}

TEST_F(Excuses, NoKillExcusesABlockThatWasLostBeforeIt) {
  for (int trial = 0; trial < 1500; ++trial) {
    draw_run();
    std::vector<Breakdown> outages{back_end_fault()};
    for (std::uint32_t more = random.below(4); more > 0; --more) {
      add_near_another(outages, one_of<Breakdown>({small_fault(), witness_fault(), own_fault()}));
    }
    const Breakdown kill = kill_at(outages[0].from + between(2s, outages[0].length + 2s),
                                   one_of<Duration>({100ms, between(kStep, 5s)}));
    const auto had_ended = [&](std::uint32_t segment) {
      return scenario.times().block_end(segment) <= kill.from;
    };
    ASSERT_TRUE(excuses_no_miss(outages, kill, had_ended)) << "trial " << trial;
  }
  EXPECT_GT(misses, 5000);
}

TEST_F(Excuses, NorDoesABriefOneExcuseAnythingThatAFeedLosesAroundIt) {
  for (int trial = 0; trial < 1500; ++trial) {
    draw_run();
    std::vector<Breakdown> outages{back_end_fault()};
    const Breakdown failure = outages[0];
    // A host that loses its collectors as well is cut off.
    const Breakdown witness = witness_fault();
    if (random.below(2) > 0 && witness.parts != kHostToCollectors)
      add_near_another(outages, witness);
    const Breakdown kill = kill_at(failure.from + between(0s, failure.length - 2s), 100ms);
    ASSERT_TRUE(excuses_no_miss(outages, kill, [](std::uint32_t) { return true; }))
        << "trial " << trial;
  }
  EXPECT_GT(misses, 5000);
}

TEST_F(Excuses, AFeedThatHasRecoveredLeavesNoDoubtAboutALaterKill) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    Breakdown failure = back_end_fault();
    failure.length = between(kStep, 4s);
    const Duration mended = failure.from + failure.length;
    // Slots that the towers skipped are lacking until their block ends.
    const bool skips = (failure.parts & (kTowerRuns | kPlans)) != 0;
    const Duration fed = mended + (skips ? ahead() + scenario.times().block_end(0) : 0s);
    const History history(scenario, hosts,
                          {failure, kill_at(fed + between(500ms, 2s), between(kStep, 2s))});
    for (const auto& [place, outcome] : history.outcomes) {
      if (scenario.start_of(place.second) - ahead() <= mended) continue;
      ASSERT_TRUE(outcome &&
                  (outcome->absent != Absence::kPresent || outcome->cause == Cause::kNone))
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
}

TEST_F(Excuses, NorDoesOneThatFailsOnlyAsTheHostDiesAboutTheBlocksThatItHad) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    const Breakdown failure{kHostToTower | kHostToRelays, 1, between(1s, 4s), between(2s, 6s)};
    const History history(scenario, hosts,
                          {failure, {kHostLives, 1, failure.from + between(0s, 500ms), 100ms}});
    for (const auto& [place, outcome] : history.outcomes) {
      if (scenario.start_of(place.second + 1) - kLead >= failure.from) continue;
      ASSERT_TRUE(outcome && outcome->cause != Cause::kInDoubt)
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
}

TEST_F(Excuses, AFeedThatTricklesIsExcusedOnlyWhereTheHostWasAwayForTheWholeWay) {
  for (int trial = 0; trial < 600; ++trial) {
    draw_run();
    hosts = 2;
    const Breakdown away{one_of<std::uint32_t>({kHostRuns, kHostsLinks}), 1, between(4s, 8s),
                         between(kShortestCut, trial < 300 ? 3s : 6s)};
    const History history(scenario, hosts, {{kFeedKeepsUp, 1, -2s, 20s}, away});
    for (const HostSegment& place : history.lacking) {
      if (history.counted.contains(place)) continue;
      ++absences;
      const Duration ends = scenario.times().block_end(place.second);
      const Duration shared =
          std::min(ends, away.from + away.length + kRedial) - std::max(ends - kLead, away.from);
      ASSERT_GE(shared, kLead - 2 * kStep)
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
  EXPECT_GT(absences, 100);
}

TEST_F(Excuses, ABriefKillExcusesNoMoreWithALongSpread) {
  for (int trial = 0; trial < 100; ++trial) {
    scenario = {.segments = 14, .budget = 20};
    scenario.deadline_ms = 8000;
    scenario.spread_ms = 500 * random.below(13);
    const History history(
        scenario, 2,
        {{kHostToTower | kHostToRelays, 1, 0s, 22s}, {kHostLives, 1, between(9s, 12s), 100ms}});
    const auto is_absent = [](const auto& entry) {
      return entry.second && entry.second->absent != Absence::kPresent;
    };
    ASSERT_LE(std::ranges::count_if(history.outcomes, is_absent), 4) << history.describe();
  }
}

TEST_F(Excuses, AHostThatIsKilledAsItWakesLeavesNothingUnreported) {
  for (int trial = 0; trial < 200; ++trial) {
    draw_run();
    hosts = 2;
    const Breakdown pause{kHostRuns, 1, between(1s, 4s), between(2s, 5s)};
    const Duration wakes = pause.from + pause.length;
    const History history(scenario, hosts,
                          {pause,
                           {kReceiverKeepsUp, 1, pause.from, pause.length + kSealDelay},
                           {kHostLives, 1, wakes + between(kStep, 200ms), 100ms}});
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_TRUE(outcome) << "segment " << place.second << ": " << history.describe();
    }
  }
}

TEST_F(Excuses, APhoneWhoseOnlyTroubleWasItsOwnTimeAwayIsNoSureMiss) {
  std::size_t doubts = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    draw_run();
    std::vector<Breakdown> outages{own_fault()};
    for (std::uint32_t more = random.below(5); more > 0; --more) {
      add_near_another(outages, one_of<Breakdown>({own_fault(), witness_fault()}));
    }
    const History history(scenario, hosts, outages);
    for (const auto& [place, outcome] : history.outcomes) {
      doubts += outcome && outcome->cause == Cause::kInDoubt ? 1 : 0;
      ASSERT_FALSE(is_sure_miss(outcome))
          << "trial " << trial << ", host " << place.first << ", segment " << place.second << ": "
          << history.describe();
    }
  }
  EXPECT_GT(doubts, 100);
}

TEST_F(Excuses, OneFaultLeavesNothingInDoubtOrUnreported) {
  for (int trial = 0; trial < 1500; ++trial) {
    draw_run();
    const History history(scenario, hosts,
                          {one_of<Breakdown>({own_fault(), witness_fault(), small_fault()})});
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_TRUE(outcome &&
                  (outcome->absent != Absence::kPresent || outcome->cause == Cause::kNone))
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
}

TEST_F(Excuses, NorDoesABriefPauseOfTheTowersWhileHostsAreAway) {
  for (int trial = 0; trial < 1500; ++trial) {
    draw_run();
    Breakdown away = own_fault();
    away.length = between(3s, 8s);
    const Breakdown pause{kTowerRuns, kAll, away.from + between(0s, away.length - 2s),
                          between(kStep, kAbsorbed)};
    const History history(scenario, hosts, {away, pause});
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_TRUE(outcome &&
                  (outcome->absent != Absence::kPresent || outcome->cause == Cause::kNone))
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
}

TEST_F(Excuses, AllThatAZonesCutCostsIsAbsenceWhateverTheZoneHolds) {
  for (int trial = 0; trial < 1000; ++trial) {
    draw_run();
    const Breakdown zone = zone_fault();
    const History history(scenario, hosts, {zone});
    absences += history.lacking.size();
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_TRUE(outcome &&
                  (outcome->absent == Absence::kCutOff || outcome->cause == Cause::kNone))
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
  EXPECT_GT(absences, 2000);
}

TEST_F(Excuses, NorIsItASureMissWhenHostsAreAlsoAwayByThemselves) {
  for (int trial = 0; trial < 1000; ++trial) {
    draw_run();
    std::vector<Breakdown> outages{zone_fault()};
    for (std::uint32_t more = 1 + random.below(2); more > 0; --more) {
      add_near_another(outages, own_fault());
      outages.back().struck &= (1U << (hosts - 1)) - 1;  // The last shows that the feed worked.
    }
    const History history(scenario, hosts, outages);
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_FALSE(is_sure_miss(outcome))
          << "trial " << trial << ", host " << place.first << ", segment " << place.second << ": "
          << history.describe();
    }
  }
}

TEST_F(Excuses, NorWhenTheZoneHoldsAllThreeCollectors) {
  for (int trial = 0; trial < 100; ++trial) {
    draw_run();
    Breakdown zone = zone_fault();
    zone.struck = (zone.struck & kAll) | 7U << kFirstCollectorBit;
    const History history(scenario, hosts, {zone});
    misses += history.lacking.size();
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_FALSE(is_sure_miss(outcome))
          << "segment " << place.second << ": " << history.describe();
    }
    ASSERT_EQ(history.counted, history.lacking) << history.describe();
  }
  EXPECT_GT(misses, 100);
}

TEST_F(Excuses, AZonesCutExcusesNoMissOfAHostOutsideIt) {
  for (int trial = 0; trial < 1000; ++trial) {
    draw_run();
    const Breakdown zone = zone_fault();
    const History history(scenario, hosts, {zone, back_end_fault(), witness_fault()});
    for (const auto& [host, segment] : history.lacking) {
      const Duration from = scenario.start_of(segment) - kLead - kStep;
      if (history.was_away(host, from, scenario.times().block_end(segment))) continue;
      ++misses;
      ASSERT_TRUE(history.counted.contains({host, segment}))
          << "trial " << trial << ", host " << host << ", segment " << segment << ": "
          << history.describe();
    }
  }
  EXPECT_GT(misses, 500);
}

TEST_F(Excuses, NorABlockWhoseSlotsOnlyCameLate) {
  for (int trial = 0; trial < 1000; ++trial) {
    draw_run();
    const Breakdown zone = zone_fault();
    const History history(scenario, hosts, {zone, back_end_fault(), witness_fault()});
    for (const auto& [place, outcome] : history.outcomes) {
      const Duration from = scenario.start_of(place.second) - kLead - kStep;
      if (history.was_away(place.first, from, scenario.times().block_end(place.second))) continue;
      ASSERT_TRUE(!outcome || outcome->absent != Absence::kCutOff)
          << "trial " << trial << ", host " << place.first << ", segment " << place.second << ": "
          << history.describe();
    }
  }
}

TEST_F(Excuses, NorAnyHostIfAllAreInIt) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    Breakdown zone = zone_fault();
    zone.struck |= kAll;
    const History history(scenario, hosts, {zone});
    for (const HostSegment& place : history.lacking) {
      ++misses;
      ASSERT_TRUE(is_sure_miss(history.outcomes.at(place)))
          << "trial " << trial << ", segment " << place.second << ": " << history.describe();
    }
  }
  EXPECT_GT(misses, 1000);
}

class DeadFeed : public Excuses {
 protected:
  // The first host's feed fails for good, and `away` later keeps it from hearing anybody.
  testing::AssertionResult excuses_only_whole_ways(std::uint32_t failed, const Breakdown& away) {
    const History history(scenario, 2,
                          {{kHostToTower | kHostToRelays | failed, 1, -1s, 30s}, away});
    for (const HostSegment& place : history.lacking) {
      if (history.counted.contains(place)) continue;
      ++absences;
      const Duration sent = scenario.start_of(place.second) - ahead();
      const Duration ends = scenario.times().block_end(place.second);
      // Collectors are asked four times a second.
      if (away.from - 300ms <= sent && ends <= away.from + away.length + kRedial + 300ms) continue;
      return testing::AssertionFailure()
             << "segment " << place.second << ": " << history.describe();
    }
    return testing::AssertionSuccess();
  }
};

TEST_F(DeadFeed, IsExcusedOnlyForTheWholeWaysOfATimeAwayHoweverLong) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    ASSERT_TRUE(excuses_only_whole_ways(
        0, {one_of<std::uint32_t>({kHostRuns, kHostsLinks}), 1, between(2s, 4s), between(2s, 9s)}));
  }
  EXPECT_GT(absences, 300);
}

TEST_F(DeadFeed, OrOfAStallOfTheOnlyCollectorInReach) {
  for (int trial = 0; trial < 300; ++trial) {
    draw_run();
    ASSERT_TRUE(excuses_only_whole_ways(
        kHostToOtherCollectors,
        {kCollectorRuns, 1, between(3s, 6s), between(kStep, one_of<Duration>({2s, 5s}))}));
  }
  EXPECT_GT(absences, 10);
}

TEST_F(Excuses, AZonesCutIsNoSureMissWhileTheOnlyHostOutsideItIsAway) {
  for (int trial = 0; trial < 200; ++trial) {
    draw_run();
    const Breakdown zone{kZoneLink, 3 | random.below(2) << kFirstCollectorBit, between(3s, 5s),
                         between(3s, 6s)};
    const auto parts = one_of<std::uint32_t>({kHostRuns, kHostsLinks, kHostLives, kHostHasPower});
    const History history(scenario, 3, {zone, {parts, 4, 0s, 16s}});
    misses += history.counted.size();
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_FALSE(is_sure_miss(outcome))
          << "segment " << place.second << ": " << history.describe();
    }
  }
  EXPECT_GT(misses, 200);
}

TEST_F(Excuses, NorIsABriefCutJustAfterABriefPauseOfTheTowers) {
  for (int trial = 0; trial < 500; ++trial) {
    draw_run();
    const Breakdown pause{kTowerRuns, kAll, between(0s, 5s), between(800ms, kAbsorbed)};
    const Breakdown cut{kHostsLinks, 1, pause.from + pause.length + between(-200ms, 100ms),
                        between(kStep, 1450ms)};
    const History history(scenario, hosts, {pause, cut});
    misses += history.lacking.size();
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_FALSE(is_sure_miss(outcome))
          << "segment " << place.second << ": " << history.describe();
    }
  }
  EXPECT_GT(misses, 5);
}

// No node can tell this from a feed that was dead all along.
TEST_F(Excuses, AFailedFeedThatIsWholeAgainDuringAShortCutLeavesItsLastBlockInDoubt) {
  scenario = {.segments = 11, .budget = 20, .spread_ms = 750};
  const History history(scenario, 2,
                        {{kHostToTower | kHostToRelays, 1, 300ms, 3700ms},
                         {kHostsLinks, 1, 3300ms, 4800ms},
                         {kHostToTower | kHostToRelays, 1, 8s, 800ms}});
  EXPECT_EQ(history.outcomes.at({0, 6}), (Outcome{0, Cause::kFeed, Absence::kCutOff}));
  EXPECT_EQ(history.outcomes.at({0, 7}), (Outcome{0, Cause::kInDoubt}));
  for (const auto& [key, outcome] : history.outcomes) {
    const auto [host, segment] = key;
    EXPECT_TRUE(segment < 6 || (host == 0 && segment == 7) ||
                (outcome && outcome->cause != Cause::kInDoubt));
  }
}

}  // namespace
}  // namespace layercast
