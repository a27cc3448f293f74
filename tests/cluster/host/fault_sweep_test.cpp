// Slides faults from before air time to past the end, over timings and layouts. Every host's crowd
// needs all of its time.
#include <fmt/format.h>

#include "cluster/host/drawn_faults.h"

namespace layercast {
namespace {

constexpr Breakdown kFullCrowd{kTimeToSpare, kAll, -1min, kForGood};
constexpr std::uint32_t kGoodbye = kMachineStays | kNoNotice;

bool is_absent(const std::optional<Outcome>& outcome) {
  return outcome && outcome->absent != Absence::kPresent;
}

bool is_decoded(const std::optional<Outcome>& outcome) {
  return outcome && !is_absent(outcome) && outcome->cause == Cause::kNone;
}

// The length of a segment in ms, and the deadline in hundredths of that.
class FaultSweep : public Excuses,
                   public testing::WithParamInterface<std::tuple<std::uint32_t, std::uint32_t>> {
 protected:
  void draw_run_of(Duration length) {
    const auto [segment_ms, percent] = GetParam();
    scenario.segment_ms = segment_ms;
    scenario.deadline_ms = segment_ms * percent / 100;
    scenario.spread_ms = one_of<std::uint32_t>({0, scenario.deadline_ms - 50});
    scenario.segments = std::max<std::uint32_t>(4, length / 1ms / segment_ms);
    scenario.budget = one_of<std::uint32_t>({2, segment_ms / 50});
    machines = 1 + random.below(4);
    hosts = 1 + random.below(3);
  }

  // The start of a fault at that one of `steps` places.
  Duration slid_to(int step, int steps) {
    const Duration first = -ahead();
    const Duration stride = (scenario.deadline_of(scenario.segments - 1) + 1s - first) / steps;
    return first + stride * step / kStep * kStep + between(0s, stride);
  }

  Breakdown fault_of(std::uint32_t parts, std::uint32_t struck, Duration from) {
    // A briefer pause may cost a crowd its deadline, and yet be no absence.
    const Duration shortest = parts == kHostRuns ? kShortestCut : kStep;
    return {parts, struck, from, between(shortest, one_of<Duration>({2s, 9s}))};
  }

  Breakdown any_fault() {
    return one_of<Breakdown>(
        {own_fault(), own_fault(), back_end_fault(), small_fault(), witness_fault()});
  }

  Duration sealed_by(std::uint32_t segment) const {
    return turn_of(scenario, segment).to + kSealDelay + kStep;
  }

  bool is_struck(const History& history, HostSegment place, Duration later = {}) const {
    const auto [host, segment] = place;
    return history.was_away(host, scenario.start_of(segment) - ahead() - kStep,
                            sealed_by(segment) + later);
  }

  std::string describe(const History& history, HostSegment place) const {
    const std::optional<Outcome>& outcome = history.outcomes.at(place);
    return fmt::format("host {}, segment {}, cause {}, {} machines, {} slots, {}", place.first,
                       place.second, outcome ? static_cast<int>(outcome->cause) : -1, machines,
                       scenario.budget, history.describe());
  }

  // Every outcome is a decode or an absence, and each absence overlaps a fault of its host.
  testing::AssertionResult is_all_accounted_for(std::vector<Breakdown> faults) {
    faults.push_back(kFullCrowd);
    const History history(scenario, hosts, faults, {}, machines);
    for (const auto& [place, outcome] : history.outcomes) {
      absences += is_absent(outcome) ? 1 : 0;
      if (is_absent(outcome) ? is_struck(history, place) : is_decoded(outcome)) continue;
      return testing::AssertionFailure() << describe(history, place);
    }
    return testing::AssertionSuccess();
  }

  std::uint32_t machines = 0;
};

TEST_P(FaultSweep, OneFaultOfAHostLeavesNoDoubtAndExcusesOnlyWhatItOverlaps) {
  constexpr int kSteps = 60;
  for (const std::uint32_t parts :
       std::initializer_list<std::uint32_t>{kHostRuns, kHostsLinks, kHostLives, kHostHasPower}) {
    for (int step = 0; step < kSteps; ++step) {
      draw_run_of(8s);
      EXPECT_TRUE(is_all_accounted_for({fault_of(parts, 1, slid_to(step, kSteps))}));
    }
  }
  EXPECT_GT(absences, 100);
}

TEST_P(FaultSweep, NorDoesAGoodbyeBesideRestartsOrALostCollector) {
  constexpr int kSteps = 60;
  for (int step = 0; step < kSteps; ++step) {
    draw_run_of(12s);
    const Duration at = std::max<Duration>(slid_to(step, kSteps), 1s);
    const Breakdown goodbye{kGoodbye, 1, at, kForGood};
    EXPECT_TRUE(is_all_accounted_for({goodbye}));
    EXPECT_TRUE(is_all_accounted_for(
        {goodbye, {kCollectorRuns, 1U << random.below(3), between(0s, 12s), kForGood}}));
    EXPECT_TRUE(
        is_all_accounted_for({{kHostLives, 1, 0s, kStep}, {kHostLives, 1, 400ms, kStep}, goodbye}));
    EXPECT_TRUE(
        is_all_accounted_for({goodbye, fault_of(kHostLives, kAll - 1, at + between(0s, 8s))}));
  }
  EXPECT_GT(absences, 100);
}

TEST_P(FaultSweep, NoPairOfFaultsChangesAnEarlierOutcomeOrExcusesAHostThatWasThere) {
  constexpr int kSteps = 60;
  for (int step = 0; step < kSteps; ++step) {
    draw_run_of(8s);
    std::vector<Breakdown> faults{any_fault()};
    faults[0].from = slid_to(step, kSteps);
    add_near_another(faults, any_fault());
    const Duration first = std::min(faults[0].from, faults[1].from);
    faults.push_back(kFullCrowd);
    const History history(scenario, hosts, faults, {}, machines);
    for (const auto& [place, outcome] : history.outcomes) {
      if (sealed_by(place.second) < first) {
        ASSERT_TRUE(is_decoded(outcome)) << describe(history, place);
      } else if (is_absent(outcome)) {
        ++absences;
        ASSERT_TRUE(is_struck(history, place, kSpoolPatience + kStep)) << describe(history, place);
      }
    }
  }
  EXPECT_GT(absences, 20);
}

TEST_P(FaultSweep, AFaultOfOneWitnessOrDiskChangesNothing) {
  constexpr int kSteps = 12;
  for (const std::uint32_t parts : {kCollectorRuns, kCollectorStores, kHostToCollectors,
                                    kTowerToCollectors, kTowerToStore, kDiskSyncs, kDiskHasRoom}) {
    for (int step = 0; step < kSteps; ++step) {
      draw_run_of(8s);
      const History history(scenario, hosts,
                            {kFullCrowd, fault_of(parts, 1, slid_to(step, kSteps))}, {}, machines);
      for (const auto& [place, outcome] : history.outcomes) {
        ASSERT_TRUE(is_decoded(outcome)) << describe(history, place);
      }
    }
  }
}

TEST_P(FaultSweep, AHostThatVanishesLeavesNoMoreInDoubtThanTheManualSays) {
  constexpr int kSteps = 12;
  for (int step = 0; step < kSteps; ++step) {
    draw_run_of(15s + 10ms * std::get<0>(GetParam()));
    const Breakdown loss{kMachineStays, 1, slid_to(step, kSteps), kForGood};
    const History history(scenario, 3, {kFullCrowd, loss}, kLinkTimeout, machines);
    Duration doubted{};
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_TRUE(place.first == 0 ? outcome && !is_sure_miss(outcome) : is_decoded(outcome))
          << describe(history, place);
      // It may have been only cut off, and have played a block that had left by then.
      ASSERT_TRUE(!is_absent(outcome) ||
                  scenario.times().block_end(place.second) - ahead() > loss.from)
          << describe(history, place);
      absences += is_absent(outcome) ? 1 : 0;
      if (!is_absent(outcome) && !is_decoded(outcome)) doubted += 1ms * scenario.segment_ms;
    }
    const bool is_proved = is_absent(history.outcomes.at({0, scenario.segments - 1}));
    const Duration spread = scenario.times().block_end(0) - scenario.start_of(1);
    const Duration unfinished = is_proved ? std::max<Duration>(spread - kLead, 0s) : 0s;
    EXPECT_LE(doubted + unfinished,
              4s + ahead() + 1ms * (scenario.deadline_ms + 2 * scenario.segment_ms))
        << history.describe();
  }
  EXPECT_GT(absences, 0);
}

TEST_P(FaultSweep, ACutThatSpreadsLinkByLinkExcusesOnlyTheTimeAfterItsLastLink) {
  for (int trial = 0; trial < 10; ++trial) {
    draw_run_of(45s);
    const auto longest = one_of<Duration>({3s, 30s});
    const Duration heals = longest + 8s;
    std::vector<Breakdown> faults{kFullCrowd};
    for (const std::uint32_t link : {kHostToTower, kHostToRelays, kHostToCollectors}) {
      const Duration from = between(0s, longest);
      faults.push_back({link, 1, from, heals - from});
    }
    const bool feed_went_last = faults[3].from <= std::max(faults[1].from, faults[2].from);
    const History history(scenario, 3, faults);
    for (const auto& [place, outcome] : history.outcomes) {
      absences += is_absent(outcome) ? 1 : 0;
      const bool may_miss = place.first == 0 && !feed_went_last;
      ASSERT_TRUE(is_absent(outcome) ? is_struck(history, place) : is_decoded(outcome) || may_miss)
          << describe(history, place);
    }
  }
  EXPECT_GT(absences, 0);
}

TEST_P(FaultSweep, ACutThatHealsLinkByLinkLeavesNoSureMiss) {
  for (int trial = 0; trial < 20; ++trial) {
    draw_run_of(45s);
    const Breakdown cut = one_of<Breakdown>(
        {{kHostToCollectors, 1, between(0s, 6s), between(2s, 8s)},
         {kZoneLink, 1 | 1U << kFirstCollectorBit, between(0s, 6s), between(2s, 8s)}});
    const auto longest = one_of<Duration>({3s, 30s});
    const History history(scenario, 3,
                          {kFullCrowd,
                           cut,
                           {kHostToTower, 1, cut.from, cut.length + between(0s, longest)},
                           {kHostToRelays, 1, cut.from, cut.length + between(0s, longest)}});
    for (const auto& [place, outcome] : history.outcomes) {
      ASSERT_FALSE(is_sure_miss(outcome))
          << "segment " << place.second << ": " << history.describe();
      // Nothing proves that it was still cut off.
      if (scenario.start_of(place.second) - ahead() < cut.from + cut.length + 1s) continue;
      ASSERT_EQ(outcome->absent, Absence::kPresent) << history.describe();
    }
    misses += history.counted.size();
  }
  EXPECT_GT(misses, 0);
}

INSTANTIATE_TEST_SUITE_P(Timings, FaultSweep,
                         testing::Combine(testing::Values(100, 1000, 2500, 6000),
                                          testing::Values(50, 100, 300)));

}  // namespace
}  // namespace layercast
