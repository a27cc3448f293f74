// What the made-up histories of tests/cluster/host/lost_host_test.cpp do not model.
#include "results/evidence/lost_hosts.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

constexpr std::uint32_t kSegments = 20;
constexpr Range kBothTowers{kFirstTowerWriter, kFirstTowerWriter + kTowerWriters};

// The first host is silent from segment 2 on, the second reports, and the third has no phones.
class SilentHost : public testing::Test {
 protected:
  SilentHost() {
    seen.fed = seen.reported = RangeSet(Range::only(1));
    seen.reported.add(kBothTowers);
    seen.roll = {7, seen.reported};
    seen.reached_a_host = true;
    seen.near_the_block = 7;
  }

  bool is_gone_in(std::uint32_t segment) const {
    const RunSettings settings{.scenario = {.segments = kSegments, .groups = {{.phones = 2}}},
                               .hosts = hosts};
    Holdings holdings = held;
    holdings[{kFirstTowerWriter, 1}].add(recorded);
    std::vector<Gaps> gaps(settings.hosts);
    gaps[0].unreported.add({2, kSegments});
    const auto seen_in = [this](std::uint32_t at) { return at < first.size() ? first[at] : seen; };
    const LostHosts lost(settings, holdings, records, gaps, seen_in);
    const std::optional<WhileDown> ruled = lost.rule(0, segment, seen_in(segment), {});
    return ruled && ruled->outcome.absent == Absence::kGone;
  }

  std::uint32_t hosts = 3;
  Range recorded{0, kSegments};  // By a tower.
  Holdings held;                 // Besides.
  std::vector<Sightings> first;  // By segment. All later ones have the next.
  Sightings seen;
  std::vector<Incarnation> records{Incarnation{.id = 1}};
};

TEST_F(SilentHost, MayBeFedByARelayWithNoPhonesThatNoCollectorHears) {
  seen.fed.add(Range::only(2));
  EXPECT_FALSE(is_gone_in(15));
  seen.roll.heard.add(Range::only(2));
  EXPECT_FALSE(is_gone_in(15)) << "that may be only its supervisor";
  seen.roll.heard.add(Range::only(as_relaying(2)));
  EXPECT_TRUE(is_gone_in(15));
}

TEST_F(SilentHost, IsGoneOnceAStandInWithNoPhonesHasSaidWhomItFed) {
  seen.fed.add(Range::only(7));
  EXPECT_FALSE(is_gone_in(15));
  seen.reported.add(Range::only(7));
  EXPECT_TRUE(is_gone_in(15));
}

TEST_F(SilentHost, IsGoneFromItsGoodbyeOnceEveryOtherProcessHasEnded) {
  records.push_back({.id = 2, .mark = Incarnation::Mark{.end = Incarnation::Previous{1, 2}}});
  records.push_back({.id = 3, .first_segment = 9});
  records.push_back({.id = 4, .first_segment = 1});
  seen.fed.add(Range::only(0));
  EXPECT_FALSE(is_gone_in(3));
  records.push_back({.id = 5, .mark = Incarnation::Mark{.end = Incarnation::Previous{4, 1}}});
  EXPECT_TRUE(is_gone_in(3));
}

TEST_F(SilentHost, IsGoneFromItsGoodbyeIfNobodyFedItUntilTheCollectorsWereBack) {
  records.push_back({.id = 2, .mark = Incarnation::Mark{.end = Incarnation::Previous{1, 2}}});
  Sightings linked = seen;
  linked.fed.add(Range::only(0));
  Sightings no_roll = seen;
  no_roll.roll = {};
  no_roll.near_the_block = 0;
  first.resize(5, linked);
  first.resize(12, no_roll);
  EXPECT_TRUE(is_gone_in(3));
  EXPECT_FALSE(is_gone_in(10));
  first.back().fed = linked.fed;
  EXPECT_FALSE(is_gone_in(3));
}

TEST_F(SilentHost, IsNotGoneFromWhatAParentSawItSealAfterItsGoodbye) {
  records.push_back({.id = 2, .mark = Incarnation::Mark{.end = Incarnation::Previous{1, 2}}});
  records.push_back({.id = 3, .first_segment = 9});
  seen.fed.add(Range::only(0));
  EXPECT_TRUE(is_gone_in(4));
  records.push_back({.host = 1, .id = 4, .unsaved = Incarnation::Unsaved{0, {4, 6}}});
  EXPECT_TRUE(is_gone_in(3));
  EXPECT_FALSE(is_gone_in(4));
  EXPECT_FALSE(is_gone_in(5));
}

// The other puts it on the roll.
TEST_F(SilentHost, OrByOneThatOnlyAnotherWithNoPhonesFeeds) {
  hosts = 4;
  seen.fed.add(Range::only(2));
  seen.roll.heard.add({2, 4});
  seen.roll.heard.add(Range::only(as_fed(3)));
  seen.roll.heard.add(Range::only(as_relaying(2)));
  EXPECT_FALSE(is_gone_in(15));
  seen.roll.heard.add(Range::only(as_relaying(3)));
  EXPECT_TRUE(is_gone_in(15));
}

TEST_F(SilentHost, IsNotGoneIfItsMemoryRanShortAfterItsLastBatch) {
  records.push_back({.id = 2, .mark = Incarnation::Mark{.of = 1, .short_of_memory_before = 1}});
  EXPECT_TRUE(is_gone_in(15));
  records.back().mark->short_of_memory_before = 2;
  EXPECT_FALSE(is_gone_in(15));
}

TEST_F(SilentHost, IsNotGoneIfTheCollectorsMayHaveLostTheWordOfItsCrash) {
  records.push_back({.host = kFirstTowerWriter, .id = 9, .unsaved = {{kEveryHost, {0, 12}}}});
  EXPECT_TRUE(is_gone_in(15)) << "a run that was stored with only this mark keeps its verdict";
  records.back().unsaved = {kSupervisorWriter, {0, 2}};
  EXPECT_TRUE(is_gone_in(15)) << "it vanished later";
  records.back().unsaved = {kSupervisorWriter, {0, 12}};
  EXPECT_FALSE(is_gone_in(15));
  records.push_back({.id = 2, .mark = Incarnation::Mark{.end = Incarnation::Previous{1, 2}}});
  EXPECT_FALSE(is_gone_in(19)) << "it said goodbye, but may have returned after the last block";
  records.push_back(
      {.host = kFirstTowerWriter, .id = 8, .mark = Incarnation::Mark{.last_roll = seen.roll}});
  EXPECT_TRUE(is_gone_in(19));
  first.resize(11, seen);
  first.back().fed.add(Range::only(0));
  EXPECT_FALSE(is_gone_in(9)) << "it was back for a while";
}

TEST_F(SilentHost, IsGoneIfOnlyAHostMissedAReportAndTheTowersKeptTheirRecords) {
  records.push_back({.host = 1, .id = 9, .unsaved = {{kSupervisorWriter, {0, 12}}}});
  EXPECT_TRUE(is_gone_in(15));
  recorded = {10, kSegments};
  EXPECT_FALSE(is_gone_in(15));
  records.pop_back();
  EXPECT_TRUE(is_gone_in(15));
}

TEST_F(SilentHost, IsGoneIfOnlyAHostMissedAReportAndTheTowersLackRecordsOfTheirOwnGaps) {
  recorded = {0, 3};
  held[{kFirstTowerWriter, 2}].add({6, kSegments});
  records.push_back({.host = kFirstTowerWriter, .id = 1});
  records.push_back({.host = kFirstTowerWriter, .id = 2, .first_segment = 6});
  records.push_back({.host = 1, .id = 9, .unsaved = {{kSupervisorWriter, {0, 12}}}});
  EXPECT_FALSE(is_gone_in(15)) << "the tower came back on an empty disk";
  records[2].previous = Incarnation::Previous{1, 4};
  EXPECT_TRUE(is_gone_in(15));
  records.back().unsaved->segments.end = 6;
  EXPECT_FALSE(is_gone_in(15)) << "it may have been restored with the collectors";
}

TEST_F(SilentHost, MayBeFedByASilentOneThatARelayWithNoPhonesFeeds) {
  seen.fed = RangeSet(Range::only(2));
  seen.roll.heard.add(Range::only(as_relaying(2)));
  seen.roll.heard.add(Range::only(as_fed(1)));
  EXPECT_TRUE(is_gone_in(15));
  seen.reported.remove(Range::only(1));
  EXPECT_FALSE(is_gone_in(15));
}

}  // namespace
}  // namespace layercast
