#include "cluster/feed/uplink/uplink.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/feed/uplink/awake_clock.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Not;

constexpr std::uint32_t kHosts = 1000;
constexpr std::uint64_t kPortion = 2;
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
  clock.mark(Instant(kBeat));
  EXPECT_EQ(clock.read(Instant(kBeat + 10ms)), Instant(kBeat + 10ms));
  clock.mark(Instant(500s));
  EXPECT_LT(clock.read(Instant(500s)), Instant(kSilence));
}

// Host 100 of 1,000. One slot is aired at every beat, and the test says who gets it.
class UplinkStory : public testing::Test {
 protected:
  struct Parent {
    bool speaks = true;
    bool keeps_up = true;
    Supply supply = Supply::kRelayed;
    RangeSet held;
    FeedRequest request;
  };

  UplinkStory() {
    for (const NodeId id : regulars) parents[id] = {};
    pass(1s);
  }

  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += kBeat) {
      const Range slot{aired, aired + 1};
      aired = slot.end;
      for (const NodeId id : uplink.links()) {
        if (parents.contains(id) && parents[id].speaks) speak(id, parents[id], slot);
      }
      uplink.review(now);
      const Needs needs{RangeSet({0, 100'000}).without(held),
                        aired - std::min<SlotNumber>(aired, kSilence / kBeat), kPortion, 0,
                        awaited};
      for (const Order& order : uplink.steer(needs, now)) {
        parents[order.to].request = order.request;
      }
    }
  }

  void speak(NodeId id, Parent& parent, Range slot) {
    if (parent.keeps_up) parent.held.add(slot);
    RangeSet sent = std::exchange(parent.request.fetch, {});
    if (parent.request.stream) sent.add(slot);
    sent = sent.shared_with(parent.held);
    for (const Range range : sent.ranges()) uplink.delivered(id, range, now);
    held.add(sent);
    uplink.heard(id, {parent.supply, parent.held, parent.request.number}, now);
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
  SlotNumber awaited = 0;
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
  pass(kBeat);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(kSilence + kBeat);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, LeavesASilentParentSoonerThanALaggingOne) {
  parents[regulars[0]].speaks = false;
  pass(kSilence + kBeat);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(3s);

  parents[regulars[1]].keeps_up = false;
  pass(kSilence + 2 * kBeat);
  EXPECT_EQ(uplink.source(), regulars[1]);
  pass(2 * kSilence);
  EXPECT_EQ(uplink.source(), regulars[2]);
  EXPECT_FALSE(parents[regulars[1]].request.stream);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, MovesSeldomAndKeepsUpWhenEverySourceTurnsOutSlow) {
  int moves = 0;
  for (const Instant end = now + 10s; now < end;) {
    const NodeId source = *uplink.source();
    for (const NodeId id : regulars) {
      parents[id].keeps_up = id != source;
      if (id != source) parents[id].held.add(Range{0, aired});
    }
    pass(kBeat);
    moves += uplink.source() != source ? 1 : 0;
  }
  EXPECT_THAT(moves, testing::AllOf(testing::Ge(5), testing::Le(10s / (2 * kSilence))));
  EXPECT_GE(held.ranges().front().size(), aired - kLead / 2 / kBeat);
}

TEST_F(UplinkStory, StaysWhenNobodyIsFurtherOn) {
  for (auto& entry : parents) entry.second.keeps_up = false;
  pass(3s);
  EXPECT_EQ(uplink.source(), regulars[0]);
  EXPECT_EQ(uplink.links(), regulars);
}

TEST_F(UplinkStory, FetchesAHoleFromWhoeverHoldsIt) {
  parents[regulars[0]].keeps_up = parents[regulars[1]].keeps_up = false;
  pass(kBeat);
  parents[regulars[0]].keeps_up = parents[regulars[1]].keeps_up = true;
  EXPECT_EQ(missing().count(), 1);
  pass(kSilence + kBeat);
  EXPECT_TRUE(missing().empty());
  EXPECT_EQ(uplink.source(), regulars[0]);
}

TEST_F(UplinkStory, FetchesLastWhatNobodyWaitsFor) {
  awaited = aired + 3;
  for (auto& entry : parents) entry.second.speaks = false;
  pass(1200ms);
  for (const NodeId id : regulars)
    parents[id] = {.held = RangeSet({0, aired}), .request = parents[id].request};
  pass(kBeat);
  EXPECT_EQ(parents[regulars[0]].request.fetch, RangeSet({awaited, awaited + kPortion}));
  pass(1s);
  EXPECT_TRUE(missing().empty());
}

TEST_F(UplinkStory, AfterACutAsksEveryCandidateForAPortionAtOnceOldestFirst) {
  const SlotNumber first = aired;
  for (auto& entry : parents) entry.second.speaks = false;
  pass(1200ms);
  for (const NodeId id : regulars)
    parents[id] = {.held = RangeSet({0, aired}), .request = parents[id].request};
  pass(kBeat);
  for (std::uint64_t turn = 0; turn < regulars.size(); ++turn) {
    EXPECT_EQ(parents[regulars[turn]].request.fetch,
              RangeSet({first + turn * kPortion, first + (turn + 1) * kPortion}));
  }
}

TEST(Uplink, AsksDistantHoldersTogetherForThreeTimesTheStream) {
  const auto asked_in_a_round_trip = [](Duration round_trip, std::size_t holders) {
    Instant now;
    Uplink uplink(100, kHosts, now);
    const Needs needs{RangeSet({0, 5000}), 5000, kPortion, 1000};
    std::uint64_t asked = 0;
    for (std::uint64_t answered = 0; answered < 2; ++answered, now += round_trip) {
      for (std::size_t turn = 0; turn < holders; ++turn) {
        uplink.heard(uplink.links()[turn], {Supply::kRelayed, RangeSet({0, 5000}), answered}, now);
      }
      asked = 0;
      for (const Order& order : uplink.steer(needs, now)) {
        for (const Range range : order.request.fetch.ranges()) asked += range.size();
      }
    }
    return asked;
  };
  EXPECT_EQ(asked_in_a_round_trip(1ms, 3), 3 * kPortion);
  EXPECT_EQ(asked_in_a_round_trip(125ms, 3), 375);
  EXPECT_EQ(asked_in_a_round_trip(125ms, 1), 375);
}

TEST_F(UplinkStory, KeepsALinkOnWhichALongMessageIsArriving) {
  for (auto& entry : parents) entry.second.speaks = false;
  for (int beat = 0; beat < 100; ++beat) {
    uplink.heard_bytes(regulars[0], now);
    pass(kBeat);
    ASSERT_THAT(uplink.stale_links(now), Not(Contains(regulars[0])));
  }
  pass(kSilence + kBeat);
  EXPECT_THAT(uplink.stale_links(now), Contains(regulars[0]));
}

TEST_F(UplinkStory, GivesUpSilentLinksOnlyWhenNoOtherServes) {
  parents[regulars[0]].speaks = parents[regulars[1]].speaks = false;
  pass(kSilence + kBeat);
  EXPECT_THAT(uplink.stale_links(now), testing::IsEmpty());
  parents[regulars[2]].supply = Supply::kNone;
  pass(kBeat);
  EXPECT_THAT(uplink.stale_links(now), testing::ElementsAre(regulars[0], regulars[1]));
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
  pass(kProbation - 2 * kBeat);
  EXPECT_EQ(uplink.links(), regulars);
  pass(4 * kBeat);
  ASSERT_EQ(uplink.links().size(), 4);
  const NodeId first_try = uplink.links().back();
  EXPECT_FALSE(first_try.is_tower());
  EXPECT_LT(first_try.index, 100);

  pass(kProbation);
  const NodeId second_try = uplink.links().back();
  EXPECT_NE(second_try, first_try);
  parents[second_try] = {};
  pass(10s);
  EXPECT_EQ(uplink.links().back(), second_try);
}

TEST_F(UplinkStory, TriesTwoHostsOfTheReserveBeforeAnyOtherNode) {
  for (const NodeId id : regulars) close(id);
  pass(kSilence);
  const std::vector<NodeId> links = uplink.links();
  ASSERT_EQ(links.size(), regulars.size() + 2);
  for (const NodeId id : std::span(links).last(2)) EXPECT_EQ(id.index / kFanOut, 1);
}

TEST_F(UplinkStory, ReadsFromATowerOnlyWhileNoRelayServes) {
  parents[kTower].supply = Supply::kDirect;
  parents[kTower].held = held;
  for (const NodeId id : regulars) close(id);
  pass(kSilence + 2 * kBeat);
  EXPECT_EQ(uplink.source(), kTower);
  EXPECT_EQ(uplink.supply(), Supply::kDirect);

  parents[regulars[1]].held = held;
  pass(2s);
  EXPECT_EQ(uplink.source(), regulars[1]);
  EXPECT_THAT(uplink.links(), Not(Contains(kTower)));
}

TEST_F(UplinkStory, GoesOnDiallingTheTowersWhenARelayAsLostAsItselfAnswersFirst) {
  for (const NodeId id : regulars) close(id);
  pass(kSilence + kBeat);
  parents[uplink.links().at(regulars.size())] = {.keeps_up = false, .supply = Supply::kNone};
  for (Duration waited{}; waited < 800ms; waited += kBeat) {
    ASSERT_THAT(uplink.links(), Contains(kTower)) << waited / 1ms;
    pass(kBeat);
  }
}

TEST_F(UplinkStory, LeavesTheSearchToTheRelaysAboveAtFirstAndThenTakesItsTurn) {
  for (auto& entry : parents) entry.second.supply = Supply::kNone;
  pass(kSpareTrial);
  EXPECT_EQ(uplink.links(), regulars);
  pass(kSpareTrial);
  EXPECT_GT(uplink.links().size(), regulars.size());
  EXPECT_THAT(uplink.links(), Not(Contains(kTower)));
  pass((100 / kTowerSeats - 1) * kSpareTrial);
  EXPECT_THAT(uplink.links(), Contains(kTower));
}

}  // namespace
}  // namespace layercast
