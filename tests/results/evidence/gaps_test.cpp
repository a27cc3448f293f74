#include "results/evidence/gaps.h"

#include <gmock/gmock.h>

#include "results/evidence/absences.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The life of host 0 in a run of 20 segments.
class GapsTest : public testing::Test {
 protected:
  void ran(IncarnationId id, Range segments, std::optional<Incarnation::Previous> previous = {}) {
    holdings[{0, id}].add(segments);
    records.push_back({42, 0, id, static_cast<std::uint32_t>(segments.begin), previous});
  }
  Gaps gaps() const { return find_gaps(two_hosts(8, 20), holdings, records).front(); }

  Holdings holdings;
  std::vector<Incarnation> records;
};

TEST_F(GapsTest, AHostWasDownBetweenTwoChainedIncarnations) {
  ran(1, {0, 5});
  ran(2, {8, 20}, {{1, 5}});
  EXPECT_EQ(gaps().down, RangeSet({5, 8}));
  EXPECT_TRUE(gaps().unreported.empty());
}

TEST_F(GapsTest, AfterItsOwnAbortTheGapIsFailedAndNoAbsence) {
  ran(1, {0, 5});
  ran(2, {8, 20}, {{1, 5, Death::kFailed}});
  EXPECT_EQ(gaps().failed, RangeSet({5, 8}));
  EXPECT_TRUE(gaps().down.empty());
}

TEST_F(GapsTest, SoAreTheSegmentsThroughWhichATowerHeardThatItHung) {
  ran(1, {0, 5});
  ran(2, {15, 20}, {{1, 5}});
  const SegmentTimes times = two_hosts(8, 20).scenario.times();
  const Holdup holdup{0, times.opening(6) + Duration(1), times.deadline(11) - Duration(1)};
  records.push_back({.host = 1, .mark = Incarnation::Mark{.holdup = holdup}});
  EXPECT_TRUE(gaps().failed.empty()) << "no host's word counts";
  records.back().host = kFirstTowerWriter;
  EXPECT_EQ(gaps().failed, RangeSet({7, 11}));
  EXPECT_EQ(gaps().down, RangeSet({5, 15}).without(gaps().failed));
}

TEST_F(GapsTest, BatchesThatWereSealedButHaveNotArrivedAreUnreported) {
  ran(1, {0, 3});
  ran(2, {8, 20}, {{1, 5}});
  EXPECT_EQ(gaps().unreported, RangeSet({3, 5}));
  EXPECT_EQ(gaps().down, RangeSet({5, 8}));
}

TEST_F(GapsTest, ButNobodyWaitsForOneThatWasNeverSealed) {
  ran(1, {0, 3});
  ran(2, {8, 20}, {{.id = 1, .next_segment = 5, .unsealed = {4, 5}}});
  EXPECT_EQ(gaps().unreported, RangeSet({3, 4}));
  EXPECT_EQ(gaps().unsealed, RangeSet({4, 5}));
  EXPECT_EQ(gaps().down, RangeSet({5, 8}));
}

TEST_F(GapsTest, ACopyOfTheDiskLeavesTheBlocksThatTheHostHeldInDoubtUnlessItSaidGoodbye) {
  ran(1, {0, 5});
  ran(2, {18, 20}, {{.id = 1, .next_segment = 5, .is_from_a_copy = true}});
  EXPECT_EQ(gaps().after_a_copy, RangeSet({5, 10}));
  EXPECT_EQ(gaps().down, RangeSet({10, 18}));
  records.push_back({.id = 3, .mark = Incarnation::Mark{.end = Incarnation::Previous{1, 5}}});
  EXPECT_EQ(gaps().down, RangeSet({5, 18}));
}

TEST_F(GapsTest, ACopyThatMissedAWholeProcessExplainsNothing) {
  ran(1, {0, 2});
  ran(2, {2, 5}, {{.id = 1, .next_segment = 2}});
  ran(3, {18, 20}, {{.id = 1, .next_segment = 5, .is_from_a_copy = true}});
  EXPECT_EQ(gaps().unreported, RangeSet({5, 18}));
}

TEST_F(GapsTest, AProcessThatFollowedAnOlderRunMeanwhileWasFailedByItsFeed) {
  ran(1, {0, 5});
  ran(2, {9, 20}, {{.id = 1, .next_segment = 5, .fed = {0, 6}, .had_stray_successor = true}});
  EXPECT_EQ(gaps().down, RangeSet({5, 6}));
  EXPECT_EQ(gaps().unfed, RangeSet({6, 9}));
}

TEST_F(GapsTest, AnEmptyDiskExplainsNothing) {
  ran(1, {0, 5});
  ran(2, {8, 20});
  EXPECT_EQ(gaps().unreported, RangeSet({5, 8}));
}

TEST_F(GapsTest, NorDoesAChainToARecordThatNobodyHolds) {
  holdings[{0, 1}].add({0, 5});
  ran(2, {8, 20}, {{1, 5}});
  EXPECT_EQ(gaps().unreported, RangeSet({5, 8}));
}

TEST_F(GapsTest, ALaterBatchOfThePredecessorExposesARewoundDisk) {
  ran(1, {0, 6});
  ran(2, {10, 20}, {{1, 3}});
  EXPECT_EQ(gaps().unreported, RangeSet({6, 10}));
  EXPECT_TRUE(gaps().down.empty());
}

TEST_F(GapsTest, SoDoesAnIncarnationThatTheDiskForgotEvenIfItLeftNoBatch) {
  ran(1, {0, 3});
  ran(2, {5, 5}, {{1, 3}});
  ran(3, {12, 20}, {{1, 3}});
  EXPECT_EQ(gaps().down, RangeSet({3, 5}));
  EXPECT_EQ(gaps().unreported, RangeSet({5, 12}));
}

TEST_F(GapsTest, IncarnationsThatDiedBeforeSealingAnythingStillChain) {
  ran(1, {0, 3});
  ran(2, {5, 5}, {{1, 3}});
  ran(3, {5, 5}, {{2, 5}});
  ran(4, {9, 20}, {{3, 5}});
  EXPECT_EQ(gaps().down, RangeSet({3, 9}));
}

TEST_F(GapsTest, TheEndOfTheRunIsUnreportedUntilTheHostComesBack) {
  ran(1, {0, 15});
  EXPECT_EQ(gaps().unreported, RangeSet({15, 20}));
  ran(2, {26, 26}, {{1, 15}});
  EXPECT_EQ(gaps().down, RangeSet({15, 20}));
  EXPECT_TRUE(gaps().unreported.empty());
}

TEST_F(GapsTest, RecordsThatNameEachOtherEndTheSearch) {
  ran(1, {0, 5}, {{2, 20}});
  ran(2, {8, 20}, {{1, 5}});
  EXPECT_EQ(gaps().down, RangeSet({5, 8}));
}

TEST_F(GapsTest, AKillWhileMemoryRanOutLeavesTheGapInDoubt) {
  ran(1, {0, 5});
  ran(2, {8, 20}, {{1, 5, Death::kInDoubt}});
  EXPECT_EQ(gaps().in_doubt, RangeSet({5, 8}));
  EXPECT_TRUE(gaps().down.empty());
}

TEST_F(GapsTest, BatchesThatWereOnTheirWayMoveTheGapWithinTheLeeway) {
  ran(1, {0, 7});
  ran(2, {10, 20}, {{1, 5}});
  records.front().leeway = 2;
  EXPECT_EQ(gaps().down, RangeSet({7, 10}));
  records.front().leeway = 1;
  EXPECT_EQ(gaps().unreported, RangeSet({7, 10}));
}

TEST_F(GapsTest, AMarkVoidsTheGapUnlessItsOwnProcessEndsIt) {
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  records.push_back({.id = 9, .previous = {{1, 3}}, .mark = {{.of = 2}}});
  EXPECT_EQ(gaps().down, RangeSet({3, 15}));
  records.back().mark->of = 5;
  EXPECT_EQ(gaps().unreported, RangeSet({3, 15}));
}

// V180.
TEST_F(GapsTest, AMarkFromARestoredDiskSaysNothingAgainstASuccessorOnTheOriginal) {
  const Incarnation::Previous by_a_copy{.id = 1, .next_segment = 3, .is_from_a_copy = true};
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  const Incarnation mark{.id = 9, .previous = by_a_copy, .mark = {{.of = 5}}};
  records.push_back(std::get<Incarnation>(unseal(seal(mark))));
  EXPECT_EQ(gaps().down, RangeSet({3, 15}));
  records[1].previous = by_a_copy;
  EXPECT_EQ(gaps().unreported, RangeSet({3, 15}));
}

TEST_F(GapsTest, AFeedThatHadFailedTakesTheBlocksUpToTheDeathOutOfTheGap) {
  ran(1, {0, 5});
  ran(2, {15, 20}, {{1, 5}});
  const auto mark = [&](IncarnationId of, std::uint32_t number, Range segments) {
    const Incarnation record{.id = 9, .mark = {{.of = of, .feed_failure = {{number, segments}}}}};
    records.push_back(std::get<Incarnation>(unseal(seal(record))));
  };
  mark(1, 1, {2, 20});
  EXPECT_EQ(gaps().unfed, RangeSet({5, 8}));
  EXPECT_EQ(gaps().down, RangeSet({8, 15}));
  mark(1, 1, {2, 6});
  EXPECT_EQ(gaps().unfed, RangeSet({5, 6}));
  mark(1, 2, {6, 20});
  mark(2, 0, {14, 15});
  EXPECT_EQ(gaps().down, RangeSet({8, 14}));
  records[1].previous->fed = {14, 15};
  EXPECT_EQ(gaps().down, RangeSet({8, 15}));
}

TEST_F(GapsTest, AParentThatDiedWhileItWatchedLeavesADoubtAsFarAsItLived) {
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  holdings[{1, 7}].add({0, 8});
  records.push_back({.host = 1, .id = 7, .leeway = 2});
  records.push_back({.host = 1, .id = 8, .unsaved = {{0, {2, 4}, 99, 7}}});
  EXPECT_EQ(gaps().unreported, RangeSet({3, 4}));
  EXPECT_EQ(gaps().unwatched, RangeSet({4, 10}));
  EXPECT_EQ(gaps().down, RangeSet({10, 15}));

  records.push_back({.host = 1, .id = 9, .unsaved = {{0, {2, 6}, 99}}});
  EXPECT_EQ(gaps().unreported, RangeSet({3, 6}));
  EXPECT_EQ(gaps().down, RangeSet({6, 15}));
}

TEST_F(GapsTest, NoGapIsProvenWhereAllCollectorsHaveLostTheirReports) {
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  records.push_back({.host = kFirstTowerWriter, .id = 9, .unsaved = {{kEveryHost, {0, 12}}}});
  EXPECT_EQ(gaps().unwatched, RangeSet({3, 12}));
  EXPECT_EQ(gaps().down, RangeSet({12, 15}));
}

TEST_F(GapsTest, NorWhileARecordThatATowerWithholdsHasNotTurnedUp) {
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  records.push_back({.host = kFirstTowerWriter, .id = 9, .unsaved = {{kEveryHost, {0, 12}, 1, 5}}});
  holdings[{kFirstTowerWriter, 5}].add({0, 11});
  EXPECT_EQ(gaps().unwatched, RangeSet({3, 12}));
  holdings[{kFirstTowerWriter, 5}].add({11, 12});
  EXPECT_EQ(gaps().down, RangeSet({3, 15}));
}

TEST_F(GapsTest, HostsWhoseReportsWereLostProveNoGapAndTowersStillDo) {
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  const RunSettings settings = two_hosts(8, 20);
  std::vector<Batch> batches{{.host = 1, .segment = 5, .collectors_heard = 1, .storing = 1}};
  TowersWord word;
  word.add(batches.front());
  const auto doubt = [&] {
    const Absences absences(settings, holdings, records);
    return absences.weigh(5, batches, [&](std::uint32_t) { return word; }).doubt;
  };
  EXPECT_EQ(doubt(), Doubt::kNone);
  records.push_back({.host = 1, .id = 9, .unsaved = {{kEveryHost, {0, 20}}}});
  EXPECT_EQ(doubt(), Doubt::kNoCollector);
  word.add(SendRecord{.collectors = 1, .storing = 1});
  EXPECT_EQ(doubt(), Doubt::kNone);
}

TEST_F(GapsTest, WhatAParentMarkedAsUnsavedIsNoGap) {
  ran(1, {0, 3});
  ran(2, {15, 20}, {{1, 3}});
  records.push_back({.host = kFirstTowerWriter, .id = 9, .unsaved = {{0, {2, 12}}}});
  EXPECT_EQ(gaps().unreported, RangeSet({3, 12}));
  EXPECT_EQ(gaps().down, RangeSet({12, 15}));
}

TEST_F(GapsTest, TowersAccountForASegmentByARecordOrByHavingBeenDown) {
  const auto tower_ran = [&](std::uint32_t tower, IncarnationId id, Range segments,
                             std::optional<Incarnation::Previous> previous = {}) {
    holdings[{kFirstTowerWriter + tower, id}].add(segments);
    records.push_back(
        {42, kFirstTowerWriter + tower, id, static_cast<std::uint32_t>(segments.begin), previous});
  };
  tower_ran(0, 1, {0, 18});
  tower_ran(1, 2, {0, 4});
  tower_ran(1, 3, {10, 20}, {{2, 6}});
  RangeSet expected({0, 4});
  expected.add({6, 18});
  EXPECT_EQ(segments_accounted_for(two_hosts(8, 20), holdings, records), expected);
}

TEST(UnreportedSegments, NamesTheHostsThatAreStillAwaited) {
  StoredRun run;
  const RunSettings& settings = run.directory().settings();
  std::vector<Batch> batches = run.flawless_batches();
  batches.pop_back();
  run.store(batches);
  const ReportStore store(run.directory().outcomes_file(), ReportStore::Access::kReadOnly);
  EXPECT_THAT(unreported_segments(store, settings), ElementsAre(Pair(1, RangeSet({3, 4}))));

  run.store({seal(Incarnation{42, 1, 1, 0}), seal(Incarnation{42, 1, 2, 4, {{1, 3}}})});
  EXPECT_THAT(unreported_segments(store, settings), IsEmpty());
}

TEST(LastWordOfATower, IsItsRecordOfTheLastSegmentOrOfALaterStart) {
  for (const Report& last : {seal(SendRecord{42, kFirstTowerWriter, 5, 3}),
                             seal(Incarnation{42, kFirstTowerWriter + 1, 6, 4})}) {
    StoredRun run;
    run.store(run.flawless_batches());
    run.store({seal(Incarnation{42, kFirstTowerWriter, 5, 0}),
               seal(SendRecord{42, kFirstTowerWriter, 5, 2})});
    const ReportStore store(run.directory().outcomes_file(), ReportStore::Access::kReadOnly);
    EXPECT_FALSE(has_last_word_of_a_tower(store, run.directory().settings()));
    run.store(std::vector{last});
    EXPECT_TRUE(has_last_word_of_a_tower(store, run.directory().settings()));
  }
}

}  // namespace
}  // namespace layercast
