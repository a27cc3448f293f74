#include "results/verdict/verdict.h"

#include <gmock/gmock.h>

#include "core/channel/loss_model.h"
#include "results/evidence/gaps.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(VerdictTest, CountsEachGroupAgainstItsOwnTarget) {
  outcome(7, 1) = kBaseOnly;
  const Json told = json();
  EXPECT_EQ(told["verdict"], "kept");
  EXPECT_EQ(told["phones_per_process"], 4);
  EXPECT_EQ(told["causes"], (Json{{"none", 31}, {"loss", 1}}));
  EXPECT_EQ(told["mean_kbps"], (31 * 24 + 8) / 32.0);
  const Json& far = told["groups"][1];
  EXPECT_EQ(far["reached"], 16);
  EXPECT_EQ(far["layer_counts"], (Json{0, 1, 15}));
  EXPECT_EQ(far["predicted"], 0.998);
}

TEST_F(VerdictTest, ExactlyThePromiseIsKeptAndOneMissMoreIsBroken) {
  for (const std::uint32_t misses : {1, 2}) {
    begin(two_hosts(50, 4));
    for (std::uint32_t phone = 0; phone < misses; ++phone) outcome(phone, 0) = kBaseOnly;
    EXPECT_EQ(verdict().ruling, misses == 1 ? Ruling::kKept : Ruling::kBroken);
  }
  EXPECT_THAT(reasons(), ElementsAre("near reached layer 2 in 98 of 100 outcomes (98.00%), "
                                     "below the promised 99%."));
}

TEST_F(VerdictTest, AbsentPhonesAreLeftOutWhateverTheyDecodedButOverloadIsNot) {
  outcome(0, 0) = {0, Cause::kMissed, Absence::kDown};
  outcome(1, 0) = {2, Cause::kNone, Absence::kPaused};
  outcome(4, 0) = {0, Cause::kMissed};
  batch(0, 1).receiver_restarts = 3;
  run->directory().write_log({.node_restarts = 1});

  const Json told = json();
  EXPECT_EQ(told["groups"][0]["share"], 1.0);
  EXPECT_EQ(told["groups"][0]["share_of_scheduled"], 14 / 16.0);
  EXPECT_EQ(told["groups"][1]["share"], 15 / 16.0);
  EXPECT_EQ(told["absent_share"], 2 / 32.0);
  EXPECT_EQ(told["absences"], (Json{{"down", 1}, {"paused", 1}}));
  EXPECT_EQ(told["causes"]["missed"], 1);
  EXPECT_EQ(told["restarts"], 4);
}

TEST_F(VerdictTest, TheHeadlineSaysWhenOverATenthWereAbsent) {
  for (const std::uint32_t absent : {4, 5}) {
    begin(two_hosts(8, 5));
    for (std::uint32_t phone = 0; phone < absent; ++phone)
      outcome(phone, 0).absent = Absence::kDown;
    EXPECT_EQ(json()["headline"],
              absent == 4 ? "kept" : "kept, but 12.50% of the outcomes were absent");
  }
}

TEST_F(VerdictTest, TheHeadlineSaysWhenNobodyWasPresent) {
  begin(two_hosts(8, 20));
  for (std::uint32_t phone = 0; phone < 8; ++phone) outcome(phone, 3).absent = Absence::kPaused;
  EXPECT_EQ(json()["headline"], "kept, but nobody was present for segment 3");
}

TEST_F(VerdictTest, TheHeadlineSaysWhenTheRunEndedDuringAnEvent) {
  const auto headline = [&](double at_s, double for_s) {
    RunSettings settings = two_hosts(8, 5);
    settings.scenario.events.push_back({at_s, for_s, {0}, settings.scenario.groups[0].loss});
    begin(settings);
    return verdict().headline();
  };
  EXPECT_EQ(headline(4, 60), "kept, but 1 event was not seen through");
  EXPECT_EQ(headline(4, 1), "kept");
  EXPECT_EQ(headline(0, 60), "kept");
}

TEST_F(VerdictTest, TheHeadlineSaysWhenAFaultMayHaveEndedEarly) {
  run->directory().write_log({.unfinished_faults = 2});
  EXPECT_EQ(json()["headline"], "kept, but 2 faults were not seen through");
}

TEST_F(VerdictTest, NorDoesItVouchForFaultsWithoutTheOperatorsLog) {
  RunSettings settings = two_hosts(8, 5);
  for (const double at_s : {1, 60}) {
    settings.scenario.faults.push_back({FaultKind::kPause, "host-1", at_s, 1});
  }
  begin(settings);
  std::filesystem::remove(run->directory().path() / "log.json");
  EXPECT_EQ(json()["headline"],
            "kept, but 1 fault was not tried, and 1 fault was not seen through");
}

TEST_F(VerdictTest, ALiftedFaultUndoesKeptButNotBroken) {
  for (const bool falls_short : {false, true}) {
    begin(two_hosts(8, 5));
    if (falls_short) outcome(0, 0) = kNoLayer;
    run->store({seal(Incarnation{.run = run->directory().settings().id,
                                 .host = kSupervisorWriter,
                                 .id = 7,
                                 .mark = Incarnation::Mark{.fault_lifted_at = "tower-2"}})});
    const Json told = json();
    EXPECT_EQ(told["verdict"], falls_short ? "broken" : "incomplete");
    ASSERT_EQ(told["reasons"].size(), falls_short ? 2 : 1);
    EXPECT_EQ(told["reason_kinds"].back(), "lifted_fault");
    EXPECT_EQ(told["reasons"].back(),
              "Another command lifted the faults of tower-2 before their time.");
  }
}

TEST_F(VerdictTest, BesideTheOperatorsLogAFaultNeedsNoFinalRecord) {
  RunSettings settings = two_hosts(8, 5);
  settings.scenario.faults.push_back({FaultKind::kPause, "store-1", 1, 60});
  begin(settings);
  const RunId id = run->directory().settings().id;
  const Incarnation::Mark lasted{.fault = FaultRecord{from_seconds(1), 0, true}};
  run->store({seal(Incarnation{.run = id, .host = kSupervisorWriter, .id = 7, .mark = lasted})});
  run->directory().write_log({});
  EXPECT_EQ(verdict().ruling, Ruling::kKept);
  std::filesystem::remove(run->directory().path() / "log.json");
  EXPECT_EQ(verdict().ruling, Ruling::kIncomplete);
}

TEST_F(VerdictTest, WhereTheCollectorsHaveLostReportsAFaultMustBeKnownToHaveLasted) {
  const auto ruling = [&](std::uint32_t whose, Range lost, double for_s, bool has_lasted,
                          bool is_final = false) {
    RunSettings settings = two_hosts(8, 5);
    settings.scenario.faults.push_back({FaultKind::kPause, "store-1", 1, for_s});
    begin(settings);
    std::filesystem::remove(run->directory().path() / "log.json");
    const RunId id = run->directory().settings().id;
    run->store({seal(
        Incarnation{.run = id, .host = kFirstTowerWriter, .id = 6, .unsaved = {{whose, lost}}})});
    if (has_lasted) {
      const Incarnation::Mark lasted{.fault = FaultRecord{from_seconds(1), 0, true, is_final}};
      run->store(
          {seal(Incarnation{.run = id, .host = kSupervisorWriter, .id = 7, .mark = lasted})});
    }
    return verdict().ruling;
  };
  EXPECT_EQ(ruling(kSupervisorWriter, {0, 5}, 1, false), Ruling::kIncomplete);
  EXPECT_EQ(ruling(kSupervisorWriter, {0, 5}, 1, true), Ruling::kKept);
  EXPECT_EQ(ruling(kSupervisorWriter, {0, 5}, 0, false), Ruling::kKept) << "nothing to lift";
  EXPECT_EQ(ruling(kSupervisorWriter, {0, 5}, 60, true), Ruling::kIncomplete);
  EXPECT_EQ(ruling(kSupervisorWriter, {0, 5}, 60, true, true), Ruling::kKept);
  EXPECT_EQ(ruling(kSupervisorWriter, {}, 60, true), Ruling::kIncomplete)
      << "nobody notices a loss";
  EXPECT_EQ(ruling(kEveryHost, {0, 5}, 1, false), Ruling::kKept) << "as it was when it was stored";
}

TEST_F(VerdictTest, ALayerThatWasNeverSentIsNotBlamedOnLoss) {
  begin(two_hosts(8, 5));
  std::filesystem::remove(run->directory().path() / "plans.db");
  std::vector<Plan> plans{run->plan(0), run->plan(1)};
  plans[0].allocation = {{{1, 9}, {2, 1}}, {1, 1, 1, 1, 2, 1, 1, 1, 1, 1}};
  RunDirectory::open(run->directory().path()).add_plans(plans);
  for (std::uint32_t phone = 0; phone < 8; ++phone) outcome(phone, 0) = kBaseOnly;
  outcome(0, 0) = kNoLayer;
  outcome(1, 1) = kBaseOnly;
  run->store(batches);

  const RunDirectory reopened = RunDirectory::open(run->directory().path());
  const Json told = verdict_json(reopened.settings(), compute_verdict(reopened));
  EXPECT_EQ(told["causes"]["loss"], 9);
  EXPECT_EQ(told["not_sent"], 7);
  EXPECT_EQ(told["groups"][0]["miss_causes"], (Json{{"loss", 2}, {"not_sent", 3}}));
  EXPECT_TRUE(told["groups"][1]["miss_causes"].empty());
}

TEST_F(VerdictTest, AMissingBatchLeavesItIncompleteUntilItIsWrittenOff) {
  batches.pop_back();
  EXPECT_EQ(json()["verdict"], "incomplete");
  EXPECT_EQ(json()["unreported"], 4);
  EXPECT_THAT(reasons(), ElementsAre("host-2 has not reported segment 3."));

  run->directory().write_off({1});
  const Json told = json();
  EXPECT_EQ(told["verdict"], "broken");
  EXPECT_EQ(told["unreported"], 0);
  EXPECT_EQ(told["written_off"], 4);
  EXPECT_EQ(told["groups"][0]["present"], 16);
  EXPECT_EQ(told["groups"][0]["reached"], 14);
}

TEST_F(VerdictTest, AReportThatArrivesAfterItsWriteOffCounts) {
  run->directory().write_off({1});
  EXPECT_EQ(verdict().ruling, Ruling::kKept);
}

TEST_F(VerdictTest, AGroupThatWasNeverPresentLeavesItIncomplete) {
  for (Batch& each : batches) each.outcomes[2].absent = each.outcomes[3].absent = Absence::kDown;
  EXPECT_EQ(verdict().ruling, Ruling::kIncomplete);
  EXPECT_THAT(reasons(), ElementsAre("far was never present."));
}

TEST_F(VerdictTest, ASecondPlanBreaksItEvenIfEveryHostHeardOnlyThatOne) {
  batch(0, 1).plans_heard.push_back(7);
  batch(0, 2).plans_heard = batch(1, 2).plans_heard = {7};
  batches.pop_back();
  EXPECT_EQ(verdict().ruling, Ruling::kBroken);
  EXPECT_EQ(verdict().two_plans, RangeSet({1, 3}));
}

TEST_F(VerdictTest, WithoutTheStoredPlansItIsIncompleteAndPredictsNothing) {
  run->store(batches);
  std::filesystem::remove(run->directory().path() / "plans.db");
  const Verdict told = compute_verdict(RunDirectory::open(run->directory().path()));
  EXPECT_EQ(told.ruling, Ruling::kIncomplete);
  EXPECT_TRUE(told.predicted.empty());
  EXPECT_THAT(told.reasons.at(0).sentence, HasSubstr("what was heard of segments 0-3"));
}

TEST_F(VerdictTest, AReceiverMayTakeTwoSegmentsToResumeButNotThree) {
  for (const std::uint32_t segments : {2, 3}) {
    begin(two_hosts());
    batch(1, 3).slowest_resume = segments;
    EXPECT_EQ(verdict().ruling, segments == 2 ? Ruling::kKept : Ruling::kBroken);
  }
  EXPECT_THAT(reasons(), ElementsAre(HasSubstr("host-2 took 3 segments")));
}

TEST_F(VerdictTest, SumsTheRetriesAndGivesTheLargestBacklog) {
  RunSettings settings = two_hosts();
  settings.scenario.extra_head_start = 700ms;
  begin(settings);
  batch(0, 1).retried = 3;
  batch(0, 1).busy_for = settings.scenario.start_of(1) + 120ms;
  batch(1, 2).retried = 2;
  batch(1, 3).busy_for = 450ms;
  EXPECT_EQ(json()["retried"], 5);
  EXPECT_EQ(json()["largest_backlog_ms"], 120);
  EXPECT_EQ(json()["head_start_ms"], 700);
}

TEST_F(VerdictTest, ReadsTheUnionOfTheStoresAndCountsEachCopyOnce) {
  batches[3].receiver_restarts = 1;
  run->store(std::vector(batches.begin(), batches.begin() + 5), "collector-1");
  run->store(std::vector(batches.begin() + 2, batches.end()), "collector-3");
  batches.resize(4);
  EXPECT_EQ(json()["verdict"], "kept");
  EXPECT_EQ(json()["causes"]["none"], 32);
  EXPECT_EQ(json()["receiver_restarts"], 1);
}

TEST_F(VerdictTest, DamagedStoresAndCopiesArePassedOverAndNamed) {
  Report damaged = seal(batches[0]);
  damaged.bytes.back() ^= 1;
  run->store({damaged}, "collector-1");
  make_directory(run->directory().node_directory("collector-2"));
  write_file(run->directory().node_directory("collector-2") / kReportsFile, std::string(512, '?'));

  EXPECT_EQ(verdict().ruling, Ruling::kKept);
  EXPECT_THAT(verdict().notes, ElementsAre(HasSubstr("collector-2"), HasSubstr("checksum")));
}

TEST_F(VerdictTest, ABatchThatDoesNotFitTheRunIsUnreported) {
  batch(0, 0).outcomes.pop_back();
  batch(0, 1).outcomes[0].layer = 3;
  batch(0, 2).host = 2;
  EXPECT_EQ(verdict().unreported.at(0), RangeSet({0, 3}));
}

TEST_F(VerdictTest, TwoBatchesUnderOneKeyBreakIt) {
  Batch other = batch(1, 2);
  other.cpu_time = 1s;
  run->store({other}, "collector-1");
  EXPECT_EQ(verdict().ruling, Ruling::kBroken);
  EXPECT_THAT(reasons(), Contains(HasSubstr("one key for segment 2")));
}

TEST_F(VerdictTest, OnlyTheBestPlacedPhonesAreJudgedAndTheRestStandApart) {
  RunSettings settings = two_hosts(200);
  settings.scenario.groups[0].coverage = 0.8;
  begin(settings);
  std::uint32_t outside = 0;
  for (std::uint32_t phone = 0; phone < 100; ++phone) {
    if (placement(settings.scenario.seed, phone) < 0.8) continue;
    ++outside;
    outcome(phone, 0) = kNoLayer;
  }

  const Json told = json();
  EXPECT_EQ(told["verdict"], "kept");
  EXPECT_EQ(told["groups"][0]["scheduled"], (100 - outside) * 4);
  EXPECT_EQ(told["groups"][0]["outside_coverage"]["phones"], outside);
  EXPECT_EQ(told["groups"][0]["outside_coverage"]["share"], 0.75);
  EXPECT_TRUE(told["worst_phones"].empty());
}

TEST_F(VerdictTest, NamesTheWorstPhonesAndTheLongestRunsOfMisses) {
  begin(two_hosts(8, 10));
  for (const std::uint32_t segment : {0, 2, 4, 6}) outcome(1, segment) = kBaseOnly;
  for (const std::uint32_t segment : {5, 6, 7}) outcome(6, segment) = kNoLayer;
  outcome(6, 0).absent = Absence::kPaused;

  const WorstPhones worst = verdict().worst;
  ASSERT_EQ(worst.by_share.size(), 2U);
  EXPECT_EQ(worst.by_share[0].phone, 1U);
  EXPECT_EQ(worst.by_share[1].reached, 6U);
  EXPECT_EQ(worst.by_share[1].present, 9U);
  EXPECT_EQ(worst.by_longest_miss[0].phone, 6U);
  EXPECT_EQ(worst.by_longest_miss[0].longest_miss, (Range{5, 8}));
  EXPECT_EQ(worst.groups[1].below_promise, 1U);
}

TEST_F(VerdictTest, TakesQuantilesOverAllHostsAndSegments) {
  for (Batch& each : batches) each.decode_times.add(10ms, 100);
  batch(1, 2).decode_times.add(120ms, 2);
  batch(1, 2).latencies.add(7ms);
  EXPECT_EQ(json()["latency_ms"]["p999"], 7);
  EXPECT_EQ(json()["decode_ms"], (Json{{"median", 10}, {"p99", 10}, {"p999", 120}, {"max", 120}}));
  EXPECT_TRUE(json()["feed_delay_ms"].is_null());
}

TEST_F(VerdictTest, ALongRunsTimelineHasFewStretchesAndEveryOutcome) {
  begin(two_hosts(8, 1301));
  const Totals totals = verdict().totals;
  Counts all;
  for (const TimeBucket& stretch : totals.timeline) all.add(stretch.all);
  EXPECT_LE(totals.timeline.size(), 600U);
  EXPECT_EQ(totals.timeline.back().segments.end, 1301U);
  EXPECT_EQ(all.reached, 8U * 1301);
}

TEST_F(VerdictTest, ALongRunIsReadInOrderAndItsDamageIsCountedOnce) {
  begin(two_hosts(8, 1301));
  for (std::uint32_t segment = 200; segment < 1100; ++segment) outcome(0, segment) = kNoLayer;
  std::vector<Report> damaged{seal(Incarnation{42, 0, 1}), seal(batch(0, 3)), seal(batch(1, 700))};
  for (Report& report : damaged) report.bytes.back() ^= 1;
  run->store(damaged, "collector-1");
  const Verdict told = verdict();
  EXPECT_EQ(told.worst.by_longest_miss.at(0).longest_miss, (Range{200, 1100}));
  EXPECT_EQ(told.damage.refused_reports, 3U);
}

TEST_F(VerdictTest, ARunInProgressIsJudgedAsFarAsItHasCome) {
  batches.resize(4);
  run->store(batches);
  EXPECT_EQ(compute_verdict(run->directory(), Extent::kSoFar).totals.all.scheduled(), 16U);
}

TEST_F(VerdictTest, ATowersRecordTurnsSlotsThatNoHostHadFromOffAirIntoACut) {
  for (const std::uint32_t host : {0, 1}) {
    batch(host, 1).outcomes.assign(4, {0, Cause::kFeed});
    batch(host, 1).missing_slots = RangeSet({0, 10});
    batch(host, 1).excuse = Excuse::kCut;
    batch(host, 1).collectors = 1;
  }
  EXPECT_EQ(json()["causes"]["in_doubt"], 8);
  EXPECT_EQ(verdict().ruling, Ruling::kIncomplete);
  EXPECT_THAT(reasons(), Contains(HasSubstr("no tower's record says whether it was on air: "
                                            "host-1 in segment 1; host-2 in segment 1.")));
  const RunId id = run->directory().settings().id;
  run->store({seal(SendRecord{id, kFirstTowerWriter, 5, 1, RangeSet({0, 4})}),
              seal(SendRecord{id, kFirstTowerWriter + 1, 6, 1, RangeSet({4, 10}), 1})});
  EXPECT_EQ(json()["absences"]["cut_off"], 8);
}

TEST_F(VerdictTest, MissesInDoubtDecideNothingThatTheSureOnesDo) {
  begin(two_hosts(100, 4));
  outcome(0, 0) = {0, Cause::kInDoubt};
  EXPECT_EQ(verdict().ruling, Ruling::kKept);
  begin(two_hosts(100, 4));
  for (const std::uint32_t phone : {0, 1, 2}) outcome(phone, 0) = {0, Cause::kInDoubt};
  for (const std::uint32_t phone : {0, 1, 2}) outcome(phone, 1) = kNoLayer;
  EXPECT_EQ(verdict().ruling, Ruling::kBroken);
}

TEST_F(VerdictTest, SegmentsThatAHostMarksAsFrozenArePaused) {
  run->store({seal(Incarnation{.run = 42, .id = 9, .mark = {{1, {1, 3}}}})});
  EXPECT_EQ(json()["absences"], (Json{{"paused", 8}}));
}

TEST_F(VerdictTest, LayersAreInDoubtUntilAReadingOfTheirHostsClockShowsThemOnTime) {
  const Duration deadline = run->directory().settings().scenario.deadline_of(1);
  const Instant decoded(5h);
  batch(0, 1).unconfirmed = {.boot = 7, .decoded_by = decoded};
  outcome(0, 1).absent = Absence::kPaused;
  IncarnationId id = 100;
  const auto read = [&](std::uint32_t host, std::uint64_t boot, Duration after, Duration lag) {
    const ClockReading reading{decoded + after, deadline + after + lag};
    run->store({seal(Incarnation{
        .run = 42, .host = host, .id = ++id, .mark = {{.reading = reading, .boot = boot}}})});
  };
  read(1, 7, 1s, 0s);
  read(0, 8, 1s, 0s);
  read(0, 7, -1s, 0s);
  read(0, 7, 1s, 100ms);
  EXPECT_EQ(json()["verdict"], "incomplete");
  EXPECT_EQ(json()["causes"]["in_doubt"], 3);
  EXPECT_THAT(reasons(), Contains(HasSubstr("clock after the decodes: host-1 in segment 1")));

  read(0, 7, 1min, 0s);
  EXPECT_EQ(json()["verdict"], "kept");
}

TEST_F(VerdictTest, ARunIsNotBrokenIfUnconfirmedLayersWouldKeepIt) {
  begin(two_hosts(50, 4));
  outcome(0, 0) = kBaseOnly;
  batch(0, 1).unconfirmed = {.boot = 7};
  EXPECT_EQ(json()["verdict"], "incomplete");
}

TEST_F(VerdictTest, ButOtherDoubtsDoNotCountAsReachedBesideThem) {
  begin(two_hosts(50, 4));
  outcome(0, 0) = kBaseOnly;
  batch(0, 1).unconfirmed = {.boot = 7};
  outcome(1, 2) = {0, Cause::kInDoubt};
  batch(1, 2).doubt = Doubt::kMemory;
  EXPECT_EQ(json()["verdict"], "broken");
}

TEST_F(VerdictTest, ARunInProgressHasNotComeAsFarAsTheTowersHaveSent) {
  batches.resize(4);
  run->store(batches);
  run->store({seal(
      SendRecord{run->directory().settings().id, kFirstTowerWriter, 5, 3, RangeSet({0, 10})})});
  EXPECT_EQ(compute_verdict(run->directory(), Extent::kSoFar).totals.all.scheduled(), 16U);
}

TEST_F(VerdictTest, KnowsTheNodesRestartsOnlyFromALog) {
  EXPECT_TRUE(json()["node_restarts"].is_null());
  EXPECT_TRUE(json()["restarts"].is_null());
  run->directory().write_log({});
  EXPECT_EQ(json()["node_restarts"], 0);
  write_file(run->directory().path() / "log.json", "{");
  EXPECT_TRUE(json()["node_restarts"].is_null());
}

// KC6. Phone 0 wants both layers, and has only the base by any clock.
TEST_F(VerdictTest, OnlyAPhoneThatReachedItsTargetMayHaveBeenOnTimeByAnUnconfirmedClock) {
  for (const Outcome unconfirmed : {kBothLayers, kBaseOnly}) {
    RunSettings settings = two_hosts();
    settings.scenario.promise = 0.935;
    begin(settings);
    outcome(1, 0) = kNoLayer;
    outcome(0, 2) = unconfirmed;
    batch(0, 2).unconfirmed.emplace(Batch::Unconfirmed());
    // 15 of 16 would do, and 14 of 15 will not.
    EXPECT_EQ(verdict().ruling, unconfirmed == kBothLayers ? Ruling::kIncomplete : Ruling::kBroken);
  }
}

}  // namespace
}  // namespace layercast
