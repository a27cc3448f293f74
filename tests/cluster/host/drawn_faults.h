// Draws runs and their faults for the properties of absence.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "cluster/feed/timing.h"
#include "cluster/host/history.h"
#include "cluster/receiver/timetable.h"
#include "core/base/random.h"

namespace layercast {

using namespace std::chrono_literals;

inline constexpr Duration kAbsorbed = 1200ms;

inline bool is_sure_miss(const std::optional<Outcome>& outcome) {
  return outcome && outcome->absent == Absence::kPresent && outcome->cause != Cause::kNone &&
         outcome->cause != Cause::kInDoubt;
}

class Excuses : public testing::Test {
 protected:
  template <typename Item>
  Item one_of(std::initializer_list<Item> items) {
    return *(items.begin() + random.below(items.size()));
  }

  Duration between(Duration least, Duration most) {
    return least + kStep * random.below((most - least) / kStep + 1);
  }

  // How long before its air time a slot leaves.
  Duration ahead() const { return FeedSchedule(scenario).ahead(); }

  // All of them as often as only some.
  std::uint32_t some() { return one_of<std::uint32_t>({kAll, 1 + random.below(7)}); }

  void draw_run() {
    scenario.segment_ms = one_of<std::uint32_t>({200, 1000, 2000});
    scenario.segments = 14'000 / scenario.segment_ms;
    scenario.budget = scenario.segment_ms / 50;
    scenario.spread_ms = one_of<std::uint32_t>({0, 750});
    scenario.deadline_ms = one_of<std::uint32_t>({1000, 1000, 5000});
    hosts = 1 + random.below(4);
  }

  Breakdown back_end_fault() {
    const auto [parts, struck] = one_of<std::pair<std::uint32_t, std::uint32_t>>(
        {{kTowerRuns, kAll},
         {kPlans, kAll},
         {kHostToTower | kTowerToStore | kTowerToCollectors, kAll},
         {kHostToTower, kAll},
         {kHostToTower | kHostToCollectors, kAll},
         {kHostToTower | kHostToRelays, some()}});
    return {parts, struck, between(0s, 2s), between(2s, 8s)};
  }

  Breakdown small_fault() {
    const Duration from = between(-1s, 9s);
    const Duration brief = between(kStep, kAbsorbed);
    const Duration any = between(kStep, 12s);
    return one_of<Breakdown>({{kHostRuns, some(), from, brief},
                              {kHostsLinks, some(), from, brief},
                              {kTowerRuns, kAll, from, brief},
                              {kCollectorRuns, some(), from, any},
                              {kCollectorRuns, kAll, from, brief},
                              {kHostToCollectors, some(), from, any},
                              {kHostToRelays, some(), from, any},
                              {kTowerToCollectors, kAll, from, any},
                              {kTowerToStore, kAll, from, any}});
  }

  Breakdown own_fault() {
    const auto parts = one_of<std::uint32_t>({kHostRuns, kHostsLinks, kHostLives, kHostHasPower});
    return {parts, some(), between(-2s, 8s), between(kStep, one_of<Duration>({200ms, 2s, 8s}))};
  }

  // Of some hosts but the last, and one or two collectors. It may have a tower, and a member.
  Breakdown zone_fault() {
    hosts = 2 + random.below(3);
    std::uint32_t struck = 1 + random.below((1U << (hosts - 1)) - 1);
    struck |= (1 + random.below(6)) << kFirstCollectorBit;
    struck |= random.below(2) << kFirstTowerBit;
    struck |= random.below(2) << kMemberBit;
    return {kZoneLink, struck, between(-1s, 6s), between(kStep, 9s)};
  }

  // It costs no phone anything.
  Breakdown witness_fault() {
    const auto parts = one_of<std::uint32_t>({kCollectorRuns, kCollectorStores, kHostToCollectors,
                                              kTowerToCollectors, kTowerToStore, kDiskSyncs,
                                              kDiskHasRoom, kReceiverKeepsUp});
    const bool of_tower = parts < kHostRuns;
    return {parts, of_tower ? kAll : some(), between(-1s, 9s), between(kStep, 12s)};
  }

  // Times that are drawn apart seldom meet, so most faults begin or end near an earlier one's edge.
  void add_near_another(std::vector<Breakdown>& outages, Breakdown next) {
    if (!outages.empty() && random.below(4) > 0) {
      const Breakdown& other = outages[random.below(outages.size())];
      const Duration edge = other.from + one_of<Duration>({0s, other.length}) + between(-1s, 1s);
      next.from = std::max<Duration>(-2s, edge - one_of<Duration>({0s, next.length}));
      if (next.parts >= kHostRuns && random.below(2) > 0) next.struck = other.struck;
    }
    outages.push_back(next);
  }

  testing::AssertionResult excuses_only_time_away(const std::vector<Breakdown>& outages) {
    const History history(scenario, hosts, outages);
    for (const auto& [place, outcome] : history.outcomes) {
      if (!outcome || outcome->absent == Absence::kPresent) continue;
      ++absences;
      // From when its first slot left, until its batch must have left the host.
      const auto [host, segment] = place;
      const Duration to = turn_of(scenario, segment).to + kSealDelay + kSpoolPatience + 2 * kStep;
      if (history.was_away(host, scenario.start_of(segment) - kLead - kStep, to)) continue;
      return testing::AssertionFailure()
             << "host " << host << ", segment " << segment << ": " << history.describe();
    }
    return testing::AssertionSuccess();
  }

  // Of the sure misses without the kill, in the segments that `matters` picks and at whose start
  // the host was there.
  testing::AssertionResult excuses_no_miss(std::vector<Breakdown> outages, Breakdown kill,
                                           const std::function<bool(std::uint32_t)>& matters) {
    const History before(scenario, hosts, outages);
    outages.push_back(kill);
    const History after(scenario, hosts, outages);
    for (const auto& [place, outcome] : after.outcomes) {
      if (!matters(place.second) || !is_sure_miss(before.outcomes.at(place))) continue;
      const Duration begins = scenario.start_of(place.second);
      if (before.was_away(place.first, begins, begins)) continue;
      ++misses;
      if (!outcome || outcome->absent == Absence::kPresent) continue;
      return testing::AssertionFailure()
             << "host " << place.first << ", segment " << place.second << ": " << after.describe();
    }
    return testing::AssertionSuccess();
  }

  Breakdown kill_at(Duration from, Duration length) {
    return {one_of<std::uint32_t>({kHostLives, kHostHasPower}), some(), from, length};
  }

  std::size_t misses = 0;
  std::size_t absences = 0;
  Random random{Stream::kSpareRelays, {3}};
  Scenario scenario;
  std::uint32_t hosts = 0;
};

}  // namespace layercast
