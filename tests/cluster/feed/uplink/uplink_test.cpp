#include "cluster/feed/uplink/uplink.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/feed/protocol/known_run.h"
#include "cluster/feed/uplink/awake_clock.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Not;

constexpr std::uint32_t kHosts = 1000;
constexpr NodeId kTower{RoleKind::kTower, 0};

TEST(Tree, EveryHostHasThreeCandidatesInDifferentBranches) {
  const auto branch = [](NodeId id) {
    while (id.index >= kFanOut) id = regular_candidates(id.index, kMaxHosts).front();
    return id.index;
  };
  std::map<NodeId, std::uint32_t> links;
  for (std::uint32_t host = kFanOut; host < kMaxHosts; ++host) {
    std::set<std::uint32_t> branches;
    for (const NodeId id : regular_candidates(host, kMaxHosts)) {
      ASSERT_LT(id.index, host);
      branches.insert(branch(id));
      ++links[id];
    }
    ASSERT_EQ(branches.size(), 3) << host;
  }
  for (const auto& [id, count] : links) EXPECT_LE(count, 4 * kFanOut) << id.index;
}

TEST(Tree, ALoneHostHasTheTowersAlone) {
  EXPECT_THAT(regular_candidates(0, 1), testing::ElementsAre(kTower, NodeId{RoleKind::kTower, 1}));
}

TEST(AwakeClock, BarelyCountsAPause) {
  AwakeClock clock(Instant(0s));
  clock.mark(Instant(0s), 40ms);
  clock.mark(Instant(40ms), 40ms);
  EXPECT_EQ(clock.read(Instant(50ms)), Instant(50ms));
  clock.mark(Instant(500s), 40ms);
  EXPECT_EQ(clock.read(Instant(500s)), Instant(100ms));
}

// Host 100 of 1,000. One slot is aired at every beat, and the test says who gets it.
class UplinkStory : public testing::Test {
 protected:
  struct Parent {
    bool speaks = true;
    bool keeps_up = true;
    bool delivers = true;
    bool hears = true;
    Supply supply = Supply::kRelayed;
    RangeSet held;
    FeedRequest request;
  };

  UplinkStory() {
    for (const NodeId id : regulars) parents[id] = {};
    pass(1s);
  }

  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += kBriskBeat) {
      const Range slot{aired, aired + 1};
      aired = slot.end;
      for (const NodeId id : uplink.links()) {
        if (parents.contains(id) && parents[id].speaks) speak(id, parents[id], slot);
      }
      uplink.review(position(), now);
      for (const Order& order : uplink.steer({0, 100'000}, held, now)) {
        if (parents[order.to].hears) parents[order.to].request = order.request;
      }
    }
  }

  AirPosition position() const {
    return {.time = now - Instant(), .recent = {aired - std::min<SlotNumber>(aired, 25), aired}};
  }

  // The stream loses one bundle.
  RangeSet lose_a_slot() {
    parents[regulars[0]].delivers = false;
    pass(kBriskBeat);
    parents[regulars[0]].delivers = true;
    return missing();
  }

  void speak(NodeId id, Parent& parent, Range slot) {
    if (parent.keeps_up) parent.held.add(slot);
    RangeSet sent = std::exchange(parent.request.fetch, {});
    if (parent.request.stream) sent.add(slot);
    sent = parent.delivers ? sent.shared_with(parent.held) : RangeSet();
    for (const Range range : sent.ranges()) uplink.delivered(id, range, now);
    held.add(sent);
    uplink.heard(id, {parent.supply, kBriskBeat, parent.held, parent.request.number}, now);
  }

  void close(NodeId id) {
    parents.erase(id);
    uplink.closed(id);
  }

  RangeSet missing() const { return RangeSet({0, aired}).without(held); }

  Instant now;
  Uplink uplink{100, kHosts, now};
  const std::vector<NodeId> regulars = regular_candidates(100, kHosts);
  std::map<NodeId, Parent> parents;
  SlotNumber aired = 0;
  RangeSet held;
};

TEST_F(UplinkStory, ReadsFromItsParentAlone) {
  EXPECT_EQ(uplink.links(), regulars);
  EXPECT_EQ(uplink.source(), regulars[0]);
  EXPECT_FALSE(parents[regulars[1]].request.stream);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, LeavesAClosedLinkAtOnce) {
  close(regulars[0]);
  pass(kBriskBeat);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(kBriskBeat);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, LeavesASilentParentSoonerThanALaggingOne) {
  parents[regulars[0]].speaks = false;
  pass(120ms);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(3s);

  parents[regulars[1]].keeps_up = false;
  pass(120ms);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(80ms);
  EXPECT_EQ(uplink.source(), regulars[2]);
  EXPECT_FALSE(parents[regulars[1]].request.stream);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, MovesEverLessOftenWhenEverySourceTurnsOutSlow) {
  int moves = 0;
  for (const Instant end = now + 10s; now < end;) {
    const NodeId source = *uplink.source();
    for (const NodeId id : regulars) {
      parents[id].keeps_up = id != source;
      if (id != source) parents[id].held.add(Range{0, aired});
    }
    pass(kBriskBeat);
    moves += uplink.source() != source ? 1 : 0;
  }
  EXPECT_THAT(moves, testing::AllOf(testing::Ge(5), testing::Le(10)));
  EXPECT_GE(held.ranges().front().size(), aired - 10);
}

TEST_F(UplinkStory, StaysWhenNobodyIsFurtherOn) {
  for (auto& entry : parents) entry.second.keeps_up = false;
  pass(3s);
  EXPECT_EQ(uplink.source(), regulars[0]);
  EXPECT_FALSE(uplink.evidence(missing()).isolated);
}

TEST_F(UplinkStory, FetchesAHoleFromWhoeverHoldsIt) {
  parents[regulars[0]].keeps_up = parents[regulars[1]].keeps_up = false;
  pass(kBriskBeat);
  parents[regulars[0]].keeps_up = parents[regulars[1]].keeps_up = true;
  EXPECT_EQ(missing().count(), 1);
  pass(160ms);
  EXPECT_TRUE(missing().empty());
  EXPECT_EQ(uplink.source(), regulars[0]);
}

TEST_F(UplinkStory, GoesBackToItsParentOnlyAfterProbation) {
  parents[regulars[0]].speaks = false;
  pass(1s);
  parents[regulars[0]].speaks = true;
  pass(4s);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(2s);
  EXPECT_EQ(uplink.source(), regulars[0]);
  EXPECT_EQ(uplink.links(), regulars);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, ReplacesADeadCandidateWithARelayNearerTheTowers) {
  close(regulars[2]);
  pass(800ms);
  EXPECT_EQ(uplink.links(), regulars);
  pass(400ms);
  ASSERT_EQ(uplink.links().size(), 4);
  const NodeId first_try = uplink.links().back();
  EXPECT_FALSE(first_try.is_tower());
  EXPECT_LT(first_try.index, 100);

  pass(1s);
  const NodeId second_try = uplink.links().back();
  EXPECT_NE(second_try, first_try);
  parents[second_try] = {};
  pass(10s);
  EXPECT_EQ(uplink.links().back(), second_try);
}

TEST_F(UplinkStory, ReadsFromATowerOnlyWhileNoRelayServes) {
  parents[kTower].supply = Supply::kDirect;
  parents[kTower].held = held;
  for (const NodeId id : regulars) close(id);
  pass(200ms);
  EXPECT_EQ(uplink.source(), kTower);
  EXPECT_EQ(uplink.supply(), Supply::kDirect);

  parents[regulars[1]].held = held;
  pass(2s);
  EXPECT_EQ(uplink.source(), regulars[1]);
  EXPECT_THAT(uplink.links(), Not(Contains(kTower)));
}

TEST_F(UplinkStory, GoesOnDiallingTheTowersWhenARelayAsLostAsItselfAnswersFirst) {
  for (const NodeId id : regulars) close(id);
  pass(kBriskBeat);
  parents[uplink.links().at(regulars.size())] = {.keeps_up = false, .supply = Supply::kNone};
  for (Duration waited{}; waited < 800ms; waited += kBriskBeat) {
    ASSERT_THAT(uplink.links(), Contains(kTower)) << waited / 1ms;
    pass(kBriskBeat);
  }
}

TEST_F(UplinkStory, IsIsolatedOnlyAfterTryingTheTowers) {
  for (auto& entry : parents) entry.second.speaks = false;
  pass(400ms);
  EXPECT_THAT(uplink.links(), Contains(kTower));
  EXPECT_FALSE(uplink.evidence(missing()).isolated);
  pass(600ms);
  EXPECT_TRUE(uplink.evidence(missing()).isolated);
  EXPECT_FALSE(uplink.evidence(held).isolated);
}

TEST_F(UplinkStory, CannotTellFromTheFirstSlotOfACutUntilItsProof) {
  for (auto& entry : parents) entry.second.speaks = false;
  pass(kBriskBeat);
  const RangeSet lost = missing();
  for (int beats = 0; !uplink.evidence(lost).isolated; ++beats) {
    ASSERT_TRUE(uplink.evidence(lost).undecided);
    ASSERT_LT(beats, 1s / kBriskBeat);
    pass(kBriskBeat);
  }
  EXPECT_FALSE(uplink.evidence(lost).undecided);
}

TEST_F(UplinkStory, CanTellWithinASecondThatSilentAirIsNoCut) {
  for (auto& entry : parents) entry.second.keeps_up = false;
  pass(kBriskBeat);
  const RangeSet lost = missing();
  pass(1s);
  EXPECT_FALSE(uplink.evidence(lost).undecided);
  EXPECT_TRUE(uplink.outages().empty());
}

TEST_F(UplinkStory, AHoleThatNobodyHearsItAskForBelongsToTheCutThoughTheStreamGoesOnAWhile) {
  for (auto& entry : parents) entry.second.hears = false;
  const RangeSet hole = lose_a_slot();
  pass(1500ms);
  EXPECT_TRUE(uplink.evidence(hole).undecided);
  for (auto& entry : parents) entry.second.delivers = false;
  pass(1400ms);
  EXPECT_TRUE(uplink.evidence(hole).isolated);
}

TEST_F(UplinkStory, AHoleThatWasFetchedBeforeACutIsNoPartOfIt) {
  const RangeSet hole = lose_a_slot();
  pass(200ms);
  for (auto& entry : parents) entry.second.speaks = false;
  pass(1s);
  EXPECT_TRUE(uplink.evidence(missing()).isolated);
  EXPECT_FALSE(uplink.evidence(hole).isolated);
  EXPECT_FALSE(uplink.evidence(hole).undecided);
}

TEST_F(UplinkStory, RemembersAnOutageAndWhetherItHeardAnybody) {
  for (const NodeId id : regulars) parents[id].keeps_up = false;
  for (const NodeId id : regulars) parents[id].supply = Supply::kNone;
  pass(2s);
  for (const NodeId id : regulars) close(id);
  pass(1s);
  parents[regulars[0]] = {};
  pass(1s);
  EXPECT_THAT(uplink.outages(), testing::ElementsAre(Outage{1s, 4s, 1s}));
}

TEST_F(UplinkStory, CannotVouchForTheTimeThatItSleptThrough) {
  const Duration asleep = position().time - kBriskBeat;
  uplink.review({.time = 9s, .recent = {200, 225}}, now);
  EXPECT_THAT(uplink.outages(), testing::ElementsAre(Outage{asleep, 9s}));
}

TEST_F(UplinkStory, IsIsolatedWhenItHearsHeartbeatsButNobodyHearsIt) {
  for (auto& entry : parents) entry.second.hears = false;
  parents[regulars[0]].speaks = false;
  pass(1200ms);
  EXPECT_THAT(uplink.links(), Contains(kTower));
  EXPECT_TRUE(uplink.evidence(missing()).isolated);
}

TEST_F(UplinkStory, IsNotIsolatedWhileBundlesArriveThoughItsAnswersAreStuck) {
  for (auto& entry : parents) entry.second.hears = false;
  parents[regulars[0]].keeps_up = false;
  pass(kBriskBeat);
  parents[regulars[0]].keeps_up = true;
  pass(3s);
  EXPECT_EQ(missing().count(), 1);
  EXPECT_EQ(uplink.source(), regulars[0]);
  EXPECT_FALSE(uplink.evidence(missing()).isolated);
  pass(1s);
  EXPECT_FALSE(uplink.evidence(missing()).undecided);
}

TEST_F(UplinkStory, AFailedRelayUpstreamIsNoIsolationWhileATowerAnswers) {
  parents[kTower] = {.keeps_up = false, .supply = Supply::kNone};
  for (const NodeId id : regulars) parents[id].keeps_up = false;
  for (const NodeId id : regulars) parents[id].supply = Supply::kNone;
  pass(3s);
  EXPECT_FALSE(missing().empty());
  EXPECT_FALSE(uplink.evidence(missing()).isolated);
}

TEST_F(UplinkStory, AFeedThatOffersButDoesNotDeliverIsNoIsolation) {
  for (auto& entry : parents) entry.second.delivers = false;
  pass(3s);
  const FeedEvidence evidence = uplink.evidence(missing());
  EXPECT_FALSE(evidence.isolated);
  EXPECT_EQ(evidence.known_aired, missing());
}

TEST_F(UplinkStory, ANewRunInheritsNoEvidence) {
  for (const NodeId id : regulars) close(id);
  pass(1s);
  ASSERT_TRUE(uplink.evidence(missing()).isolated);
  uplink.begin_run();
  EXPECT_FALSE(uplink.evidence(missing()).isolated);
  EXPECT_TRUE(uplink.evidence(held).known_aired.empty());
}

}  // namespace
}  // namespace layercast
