#include "cluster/feed/uplink/tree_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "cluster/feed/timing.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using Fault = TreeModel::Fault;
using Hosts = std::set<std::uint32_t>;

constexpr std::uint32_t kHosts = 1000;
constexpr NodeId kFirstTower{RoleKind::kTower, 0};
constexpr NodeId kSecondTower{RoleKind::kTower, 1};
constexpr Duration kFaultTime = 210ms;
// It leaves room for a few lost packets.
constexpr Duration kInGoodTime = kLead * 3 / 4;

NodeId host(std::uint32_t index) { return {RoleKind::kHost, index}; }

// Fifty hosts, which is 5%.
Hosts fifty(std::uint32_t first, std::uint32_t step) {
  Hosts hosts;
  for (std::uint32_t i = 0; i < 50; ++i) hosts.insert(first + i * step);
  return hosts;
}

void strike(TreeModel& model, const Hosts& hosts, Fault fault) {
  for (const std::uint32_t index : hosts) model.strike(host(index), fault);
}

// Every host but the victims has every slot up to `until`. Returns the longest that one took.
Duration expect_untouched(TreeModel& model, std::uint32_t hosts, Hosts victims, Hosts more,
                          Duration until) {
  victims.merge(more);
  Duration longest{};
  for (std::uint32_t index = 0; index < hosts; ++index) {
    if (victims.contains(index)) continue;
    const TreeModel::Record& record = model.record(index);
    EXPECT_EQ(TreeModel::slots_between(0s, until).without(record.received).count(), 0) << index;
    longest = std::max(longest, record.longest_delay);
  }
  return longest;
}

TEST(TreeModel, ATowerSendsTheSameToAHundredHostsAndAThousand) {
  TreeModel small(100);
  TreeModel large(kHosts);
  small.run_until(510ms);
  large.run_until(510ms);
  EXPECT_EQ(small.bundles_sent(kFirstTower), kFanOut * small.record(kFirstTower).received.count());
  EXPECT_EQ(large.bundles_sent(kFirstTower), small.bundles_sent(kFirstTower));
  for (std::uint32_t index = 0; index < kHosts; ++index) {
    EXPECT_LE(large.bundles_sent(host(index)), large.bundles_sent(kFirstTower)) << index;
  }
  expect_untouched(large, kHosts, {}, {}, 400ms);
}

TEST(TreeModel, OnlyItsOwnChildrenLeaveARelayThatFallsSilent) {
  TreeModel model(kHosts);
  model.run_until(kFaultTime);
  model.strike(host(0), Fault::kCut);
  model.run_until(2s);
  EXPECT_LE(expect_untouched(model, kHosts, {0}, {}, 1900ms), kLead / 2);
  for (std::uint32_t index = 1; index < kHosts; ++index) {
    EXPECT_EQ(model.record(index).switches, index / kFanOut == 1 ? 1 : 0) << index;
  }
}

TEST(TreeModel, ScatteredCrashesCutsAndADeadTowerCostNobodyElseASlot) {
  TreeModel model(kHosts);
  Hosts crashed = fifty(0, 20);
  crashed.insert({3, 5});
  const Hosts cut = fifty(1, 13);
  model.run_until(kFaultTime);
  strike(model, crashed, Fault::kCrash);
  strike(model, cut, Fault::kCut);
  model.strike(kSecondTower, Fault::kCrash);
  model.run_until(3s);
  EXPECT_LE(expect_untouched(model, kHosts, crashed, cut, 2s), kInGoodTime);
}

TEST(TreeModel, TheTreeGrowsBackWhenItsWholeTopIsLost) {
  TreeModel model(kHosts);
  const Hosts crashed = fifty(0, 2);
  const Hosts cut = fifty(1, 2);
  model.run_until(kFaultTime);
  strike(model, crashed, Fault::kCrash);
  strike(model, cut, Fault::kCut);
  model.strike(kSecondTower, Fault::kCut);
  model.run_until(3s);
  EXPECT_LE(expect_untouched(model, kHosts, crashed, cut, 2s), kInGoodTime);
  EXPECT_LE(model.bundles_sent(kFirstTower), model.record(999).received.count() * 2 * kTowerSeats);
}

TEST(TreeModel, AnyFifthOfTheHostsMayFailAtOnce) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    Random random(Stream::kLosses, {seed});
    TreeModel model(100);
    model.run_until(kFaultTime + random.below(100) * 1ms);
    Hosts victims;
    while (victims.size() < 20) {
      const std::uint32_t index = random.below(random.below(2) == 0 ? 2 * kFanOut : 100);
      if (!victims.insert(index).second) continue;
      model.strike(host(index), random.below(2) == 0 ? Fault::kCrash : Fault::kCut);
    }
    model.run_until(3s);
    EXPECT_LE(expect_untouched(model, 100, victims, {}, 2s), kInGoodTime);
  }
}

TEST(TreeModel, APartitionThatHealsWithinTheLeadCostsNobodyASlot) {
  TreeModel model(200);
  const Hosts apart = fifty(1, 3);
  model.run_until(kFaultTime);
  for (const std::uint32_t index : apart) model.set_apart(host(index));
  model.run_until(kFaultTime + 1200ms);
  for (const std::uint32_t index : apart) model.heal(host(index));
  model.run_until(4s);
  EXPECT_LT(expect_untouched(model, 200, {}, {}, 3s), kLead);
}

TEST(TreeModel, TowersWithNothingToSendMoveNobody) {
  TreeModel model(200);
  model.run_until(kFaultTime);
  model.set_on_air(false);
  model.run_until(2s);
  model.set_on_air(true);
  model.run_until(3s);
  for (std::uint32_t index = 0; index < 200; ++index)
    EXPECT_EQ(model.record(index).switches, 0) << index;
}

TEST(TreeModel, TowersThatWereAwayForAMomentAreNotMetByEveryHost) {
  TreeModel model(kHosts);
  model.run_until(kFaultTime);
  for (const NodeId tower : {kFirstTower, kSecondTower}) model.strike(tower, Fault::kCut);
  model.run_until(kFaultTime + 1200ms);
  for (const NodeId tower : {kFirstTower, kSecondTower}) model.heal(tower);
  model.run_until(4s);
  EXPECT_LT(expect_untouched(model, kHosts, {}, {}, 3s), kLead);
  EXPECT_LT(model.record(kFirstTower).dialled, kHosts / 5);
}

// The dials among hosts while both towers suffer that for so long.
int dials_in_an_outage(std::uint32_t hosts, Fault fault, Duration length) {
  TreeModel model(hosts);
  model.run_until(kFaultTime);
  for (const NodeId tower : {kFirstTower, kSecondTower}) model.strike(tower, fault);
  model.run_until(kFaultTime + length);
  int dials = 0;
  for (std::uint32_t index = 0; index < hosts; ++index) dials += model.record(index).dialled;
  return dials;
}

TEST(TreeModel, TowersThatAreDownSetOffNoSearchAtFirstAndThenANarrowOne) {
  for (const std::uint32_t hosts : {10, 200}) {
    EXPECT_EQ(dials_in_an_outage(hosts, Fault::kPause, 1200ms), 0);
    EXPECT_LE(dials_in_an_outage(hosts, Fault::kPause, 5s), hosts);
    EXPECT_LE(dials_in_an_outage(hosts, Fault::kCrash, 5s), hosts);
  }
}

TEST(TreeModel, AFirstTierThatWronglyTakesTheTowersForDownStillLosesNoSlot) {
  for (const std::uint32_t hosts : {9, 15, 40, 200}) {
    TreeModel model(hosts);
    model.run_until(kFaultTime);
    for (std::uint32_t index = 0; index < kFanOut; ++index)
      model.hide_towers_from(host(index), /*is_refused=*/true);
    model.run_until(20s);
    EXPECT_LT(expect_untouched(model, hosts, {}, {}, 19s), kLead) << hosts;
  }
}

TEST(TreeModel, HostsThatReadATowerDoNotAllLeaveItForEachOther) {
  constexpr std::uint32_t kFew = kFanOut + 4;
  TreeModel model(kFew);
  const Hosts first_tier{0, 1, 2, 3, 4, 5, 6, 7};
  model.run_until(kFaultTime);
  strike(model, first_tier, Fault::kCut);
  model.run_until(10s);
  EXPECT_LE(expect_untouched(model, kFew, first_tier, {}, 9s), kLead / 2);
  for (std::uint32_t index = kFanOut; index < kFew; ++index) {
    EXPECT_LE(model.record(index).switches, 3) << index;
  }
}

TEST(TreeModel, TheFeedRunsUpTheTreeToAFirstTierThatHasLostTheTowers) {
  for (const std::uint32_t hosts : {9, 15, 40, 200}) {
    TreeModel model(hosts);
    model.run_until(kFaultTime);
    for (std::uint32_t index = 0; index < kFanOut; ++index) model.hide_towers_from(host(index));
    model.run_until(20s);
    EXPECT_LT(expect_untouched(model, hosts, {}, {}, 19s), kLead) << hosts;
  }
}

TEST(TreeModel, TheTreeTakesItsShapeAgainAfterBothTowersWereAway) {
  TreeModel model(200);
  model.run_until(kFaultTime);
  for (const NodeId tower : {kFirstTower, kSecondTower}) model.strike(tower, Fault::kCut);
  model.run_until(4s);
  for (const NodeId tower : {kFirstTower, kSecondTower}) model.heal(tower);
  model.run_until(12s);
  for (std::uint32_t index = 0; index < 200; ++index) {
    const std::vector<NodeId> regulars = regular_candidates(index, 200);
    EXPECT_EQ(model.uplink(index).links(), regulars) << index;
    EXPECT_EQ(model.uplink(index).source(), regulars.front()) << index;
    EXPECT_TRUE(TreeModel::slots_between(4s, 9s).without(model.record(index).received).empty());
  }
}

}  // namespace
}  // namespace layercast
