// A host's run on a feed that the test scripts, and by a clock that leaves out the machine's
// stalls. Receivers go by the true clock, so a test that needs their results has a distant
// deadline.
#include "cluster/host/host_run.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "cluster/feed/timing.h"
#include "cluster/host/processes.h"
#include "cluster/host/sealing.h"
#include "cluster/host/simulated_guests.h"
#include "cluster/receiver/timetable.h"
#include "support/small_run.h"
#include "support/test_clock.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::Each;
using testing::Field;
using testing::Not;

// For how long the next fork holds up the host, and its child.
Duration host_holdup{};
Duration child_holdup{};

void hold_up_next_fork(Duration& holdup, Duration time) {
  static const int refused = pthread_atfork(
      nullptr,
      [] {
        child_holdup = {};
        std::this_thread::sleep_for(std::exchange(host_holdup, {}));
      },
      [] { std::this_thread::sleep_for(child_holdup); });
  ASSERT_EQ(refused, 0);
  holdup = time;
}

// The times are in seconds.
Child pause_this_process(const std::string& after, const std::string& length) {
  const std::string script = "sleep $0; kill -STOP $PPID; sleep $1; kill -CONT $PPID";
  return Child({.program = "/bin/sh", .arguments = {"-c", script, after, length}});
}

class HostRunTest : public testing::Test {
 protected:
  void start(std::uint32_t segments, std::uint32_t segment_ms, std::uint32_t deadline_ms) {
    run.scenario.segments = segments;
    run.scenario.segment_ms = segment_ms;
    run.scenario.deadline_ms = deadline_ms;
    watch.emplace(ContactWatch::Handlers{.heard = [this] { return heard(); },
                                         .ask_collectors = [this] { ++asks; }},
                  BootClock::now() - started_ago);
    // It has spent its life waiting. Time that the watch never saw would count as overload.
    if (!has_guide) watch->log().note(BootClock::now(), started_ago, heard());
    host.emplace(
        loop, metrics, run.settings, host_number, *watch,
        HostRunHandlers{
            .clock = [this] { return read_clock(); },
            .predecessors_end = [this] { return predecessors_end; },
            .origin_before_a_failure = [this] { return origin_before_a_failure; },
            .follows_a_failure = [this] { return follows_a_failure; },
            .began_on_time = [this] { return began_on_time; },
            .began = [this](std::uint32_t first) { first_segment = first; },
            .owes_before = [this](std::uint32_t segment) { owed_before = segment; },
            .resumed_slowly = [this](std::uint32_t count) { slow_resume = count; },
            .sealed = [this](Batch batch, Instant) { batches.push_back(std::move(batch)); },
            .drafted = [this](const Batch&, Instant) { ++drafts; },
            .previews = {.send = [this](Batch one) { previews.push_back(std::move(one)); }},
            .froze = [this](Range some) { frozen.add(some); },
            .readings = [this] { return readings; },
            .confirmed = [this](ClockReading one) { reported.push_back(one); }});
    ASSERT_TRUE(loop.run_until([&] { return host->is_ready(); }, kPatience));
  }

  SignsOfLife heard() const {
    const Instant now = BootClock::now();
    return {.back_end = hears || !clock ? now : Instant(),
            .relay = hears_relays ? now : Instant(),
            .guide = has_guide || clock ? now : Instant()};
  }

  // It is this time when the host next asks.
  void set_time(Duration run_time) {
    next_reading = run_time;
    ASSERT_TRUE(loop.run_until([&] { return !next_reading; }, kPatience));
  }

  std::optional<RunClock> read_clock() {
    if (const std::optional<Duration> run_time = std::exchange(next_reading, std::nullopt)) {
      const Instant origin = BootClock::now() - *run_time;
      clock = {origin, origin + doubt};
    }
    return clock;
  }

  void air(std::uint32_t segment, Range slots = {0, SmallRun::kBudget}) {
    host->bundle_arrived(run.bundle(segment, slots));
  }

  // Every segment from the first is sealed once, in order, and then no receiver is left.
  void finish() {
    const auto over = [&] {
      return first_segment && *first_segment + batches.size() == run.scenario.segments &&
             read_file("/proc/thread-self/children").empty();
    };
    ASSERT_TRUE(loop.run_until(over, kPatience));
    for (std::uint32_t i = 0; i < batches.size(); ++i) {
      ASSERT_EQ(batches[i].segment, *first_segment + i);
    }
  }

  void run_until_time(Duration run_time) {
    const Subscription beat = loop.every(1ms, [] {});
    loop.run_until([&] { return clock->at_most(BootClock::now()) >= run_time; }, kPatience);
  }

  std::optional<TestClock> test_clock{std::in_place};
  SmallRun run{30, 3};
  std::uint32_t host_number = 0;
  Loop loop;
  Metrics metrics;
  std::optional<Duration> next_reading;
  std::optional<RunClock> clock;
  Duration doubt{};
  Duration started_ago{};
  std::uint32_t predecessors_end = 0;
  std::optional<Instant> origin_before_a_failure;
  bool follows_a_failure = false;
  bool began_on_time = true;
  bool has_guide = true;
  int asks = 0;
  bool hears = true;
  bool hears_relays = false;
  std::optional<std::uint32_t> first_segment;
  std::vector<Batch> batches;
  int drafts = 0;
  std::vector<Batch> previews;
  std::uint32_t owed_before = 0;
  std::uint32_t slow_resume = 0;
  RangeSet frozen;
  std::vector<ClockReading> readings;
  std::vector<ClockReading> reported;
  std::optional<ContactWatch> watch;
  std::optional<HostRun> host;
};

auto absent(Absence absence) { return Field(&Outcome::absent, absence); }

TEST_F(HostRunTest, SlotsThatComeEarlyAreDecodedAndTheRunEndsWhenAllIsIn) {
  start(2, 100, 600'000);
  air(0);
  set_time(-100ms);
  air(1);
  finish();

  for (const Batch& batch : batches) {
    EXPECT_EQ(batch.outcomes, run.simulate(batch.segment));
    EXPECT_TRUE(batch.missing_slots.empty());
    EXPECT_EQ(batch.plans_heard.size(), 1);
  }
}

TEST_F(HostRunTest, ADoubtLongerThanTheDeadlineCostsABlockThatHasBegunNothing) {
  start(1, 500, 60'000);
  doubt = kLead / 4 - 10ms;
  air(0);
  set_time(-100ms);
  set_time(1ms);
  EXPECT_EQ(host->obstacle(), "");
  doubt = 100s;
  set_time(400ms);
  finish();
  EXPECT_EQ(batches.at(0).outcomes, run.simulate(0));
}

TEST_F(HostRunTest, ASlowFirstAnswerOnlyDelaysABlock) {
  started_ago = 1h;
  start(1, 50, 60'000);
  doubt = 100s;
  air(0);
  set_time(100s);
  doubt = {};
  set_time(100ms);
  finish();
  EXPECT_EQ(batches.at(0).outcomes, run.simulate(0));
}

TEST_F(HostRunTest, AHostThatStaysInDoubtMissesItsBlocks) {
  started_ago = 1h;
  start(1, 50, 100);
  doubt = kLead / 4 + 10ms;
  air(0);
  set_time(-100ms);
  finish();
  EXPECT_THAT(batches.at(0).outcomes, Each(Outcome{0, Cause::kMissed}));
}

TEST_F(HostRunTest, MissingSlotsAreReportedAndAreNoAbsence) {
  run.scenario.groups[0].loss = {};
  start(2, 50, 1000);
  set_time(-500ms);
  air(1, {0, 25});
  finish();

  EXPECT_EQ(batches.at(0).missing_slots, RangeSet({0, SmallRun::kBudget}));
  EXPECT_EQ(batches.at(1).missing_slots, RangeSet({25, SmallRun::kBudget}));
  EXPECT_EQ(batches[1].excuse, Excuse::kNone);
  EXPECT_THAT(batches[1].outcomes, Each(absent(Absence::kPresent)));
  EXPECT_THAT(batches[1].outcomes,
              Each(Field(&Outcome::cause, AnyOf(Cause::kFeed, Cause::kMissed))));
}

TEST_F(HostRunTest, ALateBlockIsBlamedOnlyForTheShareOfTimeThatItCost) {
  run.scenario.groups[0] = {.name = "crowd", .phones = 1'000'000};
  run.settings.receivers_per_host = 1;
  run.scenario.spread_ms = 25;
  start(1, 100, 100);
  set_time(-kLead);
  air(0, {0, SmallRun::kBudget - 1});
  finish();
  EXPECT_EQ(std::ranges::count(batches.at(0).outcomes, Cause::kFeed, &Outcome::cause), 250'000);
  EXPECT_GT(std::ranges::count(batches[0].outcomes, Cause::kMissed, &Outcome::cause), 0);
}

TEST_F(HostRunTest, AHostThatHearsNobodySaysSoWhereItLackedSlots) {
  start(2, 50, 1000);
  hears = false;
  set_time(-kLead);
  air(0);
  finish();
  EXPECT_EQ(batches.at(0).excuse, Excuse::kNone);
  EXPECT_EQ(batches.at(1).excuse, Excuse::kCut);
  EXPECT_GT(asks, 0);
}

TEST_F(HostRunTest, OneThatStillHearsRelaysIsNotAlone) {
  start(2, 50, 1000);
  hears = false;
  hears_relays = true;
  set_time(-kLead);
  air(0);
  finish();
  EXPECT_EQ(batches.at(1).excuse, Excuse::kCutWithRelays);
}

TEST_F(HostRunTest, OneThatWasTooBusyToHearMissedThoseSegments) {
  start(1, 50, 1000);
  hears = false;
  set_time(-kLead);
  while (clock->at_most(BootClock::now()) < 0s) {
  }
  finish();
  EXPECT_EQ(batches.at(0).excuse, Excuse::kNone);
  EXPECT_THAT(batches[0].outcomes, Each(Outcome{0, Cause::kMissed}));
}

TEST_F(HostRunTest, AnExtraHeadStartPlaysBlocksBeforeTheirFramesAndTellsHowLongThatTook) {
  run.scenario.extra_head_start = 1s;
  start(3, 100, 100);
  set_time(-500ms);
  for (const std::uint32_t segment : {0, 1, 2}) air(segment);
  finish();

  for (const Batch& batch : batches) {
    EXPECT_EQ(batch.outcomes, run.simulate(batch.segment));
    EXPECT_GE(batch.busy_for, -500ms - run.scenario.times().opening(batch.segment));
    EXPECT_LT(batch.busy_for, 900ms);
  }
}

TEST_F(HostRunTest, OverloadIsMissedAndNeverLossOrAbsence) {
  run.scenario.groups[0] = {.name = "crowd", .phones = 2'000'000};
  run.settings.receivers_per_host = 1;
  start(3, 100, 1000);
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  sched_setaffinity(receivers().at(0), sizeof one_core, &one_core);
  const std::jthread rival([&](const std::stop_token& stop) {
    sched_setaffinity(0, sizeof one_core, &one_core);
    while (!stop.stop_requested()) {
    }
  });
  set_time(-100ms);
  for (const std::uint32_t segment : {0, 1, 2}) air(segment);
  finish();

  for (const Batch& batch : batches) {
    EXPECT_GT(std::ranges::count(batch.outcomes, Outcome{0, Cause::kMissed}), 0);
    EXPECT_TRUE(std::ranges::all_of(batch.outcomes, [](Outcome outcome) {
      return outcome.absent == Absence::kPresent &&
             (outcome.cause == Cause::kNone || outcome.cause == Cause::kMissed);
    }));
    EXPECT_EQ(batch.receiver_restarts, 0);
  }
}

TEST_F(HostRunTest, APauseThatTheLeadAbsorbsClaimsItsTurnsAndNoMissingSlot) {
  started_ago = 1h;
  start(9, 200, 1000);
  set_time(-100ms);
  air(0);
  run_until_time(450ms);
  TestClock::advance(700ms);
  finish();

  for (const std::uint32_t segment : {2, 3, 4}) {
    EXPECT_THAT(batches.at(segment).outcomes, Each(absent(Absence::kPaused))) << segment;
  }
  EXPECT_THAT(batches.at(0).outcomes, Each(absent(Absence::kPresent)));
  EXPECT_THAT(batches, Each(Field(&Batch::excuse, Excuse::kNone)));
}

TEST_F(HostRunTest, ALongerOneClaimsTheSlotsThatWereOnTheirWay) {
  start(1, 200, 200);
  set_time(-kLead);
  TestClock::advance(1900ms);
  finish();
  EXPECT_EQ(batches.at(0).excuse, Excuse::kPause);
}

TEST_F(HostRunTest, AHostThatIsPausedWhileItStartsAReceiverIsPaused) {
  test_clock.reset();
  start(5, 200, 200);
  set_time(-100ms);
  const pid_t victim = receivers().at(0);
  Child pause = pause_this_process("0.2", "1.1");
  hold_up_next_fork(child_holdup, 1200ms);
  kill(victim, SIGKILL);
  ASSERT_TRUE(loop.run_until([&] { return pause.poll().has_value(); }, kPatience));
  finish();
  EXPECT_THAT(batches.at(3).outcomes, Each(Not(absent(Absence::kPresent))));
}

TEST_F(HostRunTest, OneThatWaitsForTheReceiverToGetACpuIsNot) {
  start(5, 200, 200);
  set_time(-100ms);
  hold_up_next_fork(child_holdup, 1200ms);
  kill(receivers().at(0), SIGKILL);
  finish();
  EXPECT_THAT(batches.at(3).outcomes, Each(Not(absent(Absence::kPaused))));
}

TEST_F(HostRunTest, NorIsOneThatWaitsInTheKernel) {
  start(5, 200, 200);
  set_time(-100ms);
  hold_up_next_fork(host_holdup, 1200ms);
  kill(receivers().at(0), SIGKILL);
  finish();
  EXPECT_THAT(batches.at(3).outcomes, Each(Not(absent(Absence::kPaused))));
}

// At the thaw, the last 300 segments have yet to reach their deadlines.
TEST_F(HostRunTest, AMachineFrozenWithItsClockPast500DeadlinesSealsThemAllAndResumes) {
  start(802, 200, 60'000);
  set_time(-100ms);
  air(801);
  set_time(run.scenario.start_of(801));
  run_until_time(run.scenario.start_of(802) + 3s);
  EXPECT_EQ(batches.size(), 802);
  finish();

  for (std::uint32_t segment = 0; segment < 800; ++segment) {
    ASSERT_THAT(batches.at(segment).outcomes, Each(absent(Absence::kPaused))) << segment;
  }
  EXPECT_EQ(batches.at(801).outcomes, run.simulate(801));
}

TEST_F(HostRunTest, ReceiversThatAreDoneAreKeptWhileOtherHostsMayStillDecode) {
  start(1, 1000, 1000);
  air(0);
  set_time(-100ms);
  finish();
  EXPECT_GE(clock->at_most(BootClock::now()), run.scenario.deadline_of(0));
}

TEST_F(HostRunTest, ReceiversKilledAsSoonAsTheyRestartAreDownAndCounted) {
  start(4, 200, 200);
  set_time(-100ms);
  const Subscription killing = loop.every(10ms, [] {
    for (const auto& [number, pid] : receivers()) kill(pid, SIGKILL);
  });
  finish();

  std::uint32_t restarts = 0;
  for (const Batch& batch : batches) restarts += batch.receiver_restarts;
  EXPECT_GT(restarts, 3);
  EXPECT_THAT(batches.at(2).outcomes, testing::Contains(absent(Absence::kDown)));
}

TEST_F(HostRunTest, AHostThatJoinsLateBeginsWithTheNextSegment) {
  start(12, 100, 50);
  set_time(1050ms);
  air(10);
  finish();
  EXPECT_GE(first_segment, 11);
}

TEST_F(HostRunTest, OneThatStartedLongAgoAnswersForTheSegmentsThatItNeverGot) {
  started_ago = 1h - 3500ms;
  has_guide = false;
  start(12, 10'000, 50);
  set_time(1h + 10s);
  finish();
  EXPECT_EQ(first_segment, 2);
  EXPECT_EQ(batches.at(0).missing_slots.count(), SmallRun::kBudget);
  EXPECT_EQ(batches.at(0).excuse, Excuse::kNone);
  EXPECT_THAT(batches.at(0).outcomes, Each(Outcome{0, Cause::kFeed}));
}

TEST(Sealing, AHostHasAboutASecondAfterItsStartToFindTheFeed) {
  Scenario scenario = SmallRun(1).settings.scenario;
  scenario.segments = 12;
  scenario.segment_ms = 1000;
  EXPECT_EQ(first_answered(scenario, FeedSchedule(scenario), 3500ms, 12s), 5);
}

TEST_F(HostRunTest, AnAnswerThatWasHeldUpDoesNotPutItsFirstSegmentInThePast) {
  start(12, 60'000, 50);
  doubt = 300s;
  set_time(690s);
  doubt = {};
  set_time(690s);
  finish();
  EXPECT_EQ(first_segment, 12);
}

TEST_F(HostRunTest, NorDoesItEverReportWhatItsPredecessorDid) {
  started_ago = 1h;
  predecessors_end = 7;
  start(12, 100, 50);
  set_time(10s);
  finish();
  EXPECT_EQ(first_segment, 7);
}

TEST_F(HostRunTest, AFinishedSegmentIsSealedAfterItsTurnAndAnUnfinishedOneIsOwed) {
  start(1000, 100, 600'000);
  air(0);
  set_time(-100ms);
  ASSERT_TRUE(loop.run_until([&] { return !batches.empty(); }, kPatience));
  EXPECT_EQ(batches[0].outcomes, run.simulate(0));

  kill(receivers().at(0), SIGSTOP);
  const std::uint32_t later = owed_before + batches.size() + 10;
  ASSERT_TRUE(loop.run_until([&] { return owed_before > later + 5; }, kPatience));
  EXPECT_LT(batches.size(), owed_before);
}

TEST_F(HostRunTest, NoSegmentWaitsForAReceiverThatWasStoppedInItsTurn) {
  start(3, 200, 600'000);
  for (const std::uint32_t segment : {0, 1, 2}) air(segment);
  kill(receivers().at(0), SIGSTOP);
  ASSERT_TRUE(
      loop.run_until([] { return status_of(receivers().at(0), "State") == "T"; }, kPatience));
  set_time(-100ms);
  finish();
  EXPECT_THAT(batches.at(2).outcomes, testing::Contains(absent(Absence::kPaused)));
}

TEST_F(HostRunTest, WhatWasSealedBeforeALeapShowedIsMarkedAsFrozen) {
  start(1000, 200, 100);
  set_time(-100ms);
  clock->known_at = BootClock::now();
  ASSERT_TRUE(loop.run_until([&] { return !batches.empty(); }, kPatience));
  const std::size_t sealed = batches.size();
  set_time(1h);
  finish();
  EXPECT_EQ(frozen, RangeSet({0, sealed}));
}

class LeapAfterAStartTest : public HostRunTest {
 protected:
  // Of a segment that the leap passes over.
  std::vector<Outcome> outcomes_with_a_leap_at(Duration time) {
    start(100, 200, 100);
    set_time(1100ms);
    run_until_time(time);
    set_time(1h);
    finish();
    return batches.at(50).outcomes;
  }
};

TEST_F(LeapAfterAStartTest, LengthensTheGapOfAFailure) {
  follows_a_failure = true;
  began_on_time = false;
  EXPECT_THAT(outcomes_with_a_leap_at(1100ms), Each(Outcome{0, Cause::kFailed}));
  EXPECT_TRUE(batches.at(50).stands_for_a_gap);
  EXPECT_THAT(batches, Each(Field(&Batch::excuse, Excuse::kNone)));
}

TEST_F(LeapAfterAStartTest, LeavesAnyOtherGapInDoubt) {
  began_on_time = false;
  EXPECT_THAT(outcomes_with_a_leap_at(1100ms), Each(Outcome{0, Cause::kInDoubt}));
  EXPECT_TRUE(batches.at(50).stands_for_a_gap);
}

TEST_F(LeapAfterAStartTest, IsNoFailureOnceTheHostHasHadATurn) {
  follows_a_failure = true;
  began_on_time = false;
  EXPECT_THAT(outcomes_with_a_leap_at(2s), Each(Outcome{0, Cause::kInDoubt}));
}

TEST_F(LeapAfterAStartTest, IsAPauseIfTheClockWasRightAtFirst) {
  follows_a_failure = true;
  EXPECT_THAT(outcomes_with_a_leap_at(1100ms), Each(Not(absent(Absence::kPresent))));
  EXPECT_EQ(batches.at(50).excuse, Excuse::kPause);
  EXPECT_FALSE(batches.at(50).stands_for_a_gap);
}

class StartAfterAFailureTest : public HostRunTest {
 protected:
  // The failed process's clock would now say 10 s.
  void SetUp() override {
    start(100, 200, 100);
    origin_before_a_failure = BootClock::now() - 10s;
  }

  void TearDown() override {
    set_time(1h);
    finish();
  }
};

TEST_F(StartAfterAFailureTest, WaitsForTheCorrectionOfAClockThatIsBehind) {
  set_time(1s);
  EXPECT_EQ(first_segment, std::nullopt);
  set_time(15s);
  EXPECT_THAT(first_segment, testing::Optional(testing::Gt(50U)));
}

TEST_F(StartAfterAFailureTest, GoesByThatClockOnceANewReadingBearsItOut) {
  readings = {{BootClock::now() - 1ms, 1s}};
  set_time(1s);
  EXPECT_EQ(first_segment, std::nullopt) << "the reading is older than the first answer";
  readings = {{BootClock::now(), 1min}};
  set_time(1s);
  EXPECT_EQ(first_segment, std::nullopt) << "the reading is ahead too";
  readings = {{BootClock::now(), 2s}};
  set_time(1s);
  EXPECT_THAT(first_segment, testing::Optional(testing::Lt(10U)));
}

TEST_F(StartAfterAFailureTest, WithNoReadingItWaitsUntilThatClockHasReachedItsStart) {
  set_time(9500ms);
  ASSERT_TRUE(loop.run_until([&] { return first_segment.has_value(); }, kPatience));
  EXPECT_GE(*first_segment, 50U);
}

TEST_F(StartAfterAFailureTest, NeedsNoReadingIfTheClockIsNotBehind) {
  set_time(15s);
  EXPECT_NE(first_segment, std::nullopt);
}

TEST_F(HostRunTest, WhatNobodyConfirmedSaysSoAndAReadingAfterTheRunIsReported) {
  start(1, 100, 600'000);
  air(0);
  set_time(-100ms);
  finish();
  ASSERT_TRUE(batches.at(0).unconfirmed);

  const Instant now = BootClock::now();
  readings = {{now, clock->at_most(now)}, {now, clock->at_most(now) + 1h}};
  ASSERT_TRUE(loop.run_until([&] { return !reported.empty(); }, kPatience));
  EXPECT_THAT(reported, testing::ElementsAre(readings[0]));
}

TEST_F(HostRunTest, AHostsOwnResumptionCountsFromItsStart) {
  started_ago = 10s;
  start(150, 100, 50);
  set_time(15s);
  finish();
  EXPECT_GT(batches.at(0).slowest_resume, 2);
  EXPECT_GT(slow_resume, 2);
}

TEST_F(HostRunTest, ButNotTheTimeInWhichNoParentKnewTheRun) {
  has_guide = false;
  start(3, 1000, 50);
  ASSERT_TRUE(loop.run_until(
      [&] { return watch->log().waited_until() > watch->log().started() + 3s; }, kPatience));
  set_time(3500ms);
  finish();
  EXPECT_THAT(batches, Each(Field(&Batch::slowest_resume, testing::Le(2))));
}

TEST_F(HostRunTest, AHostThatJoinsAfterTheLastSegmentStillBeginsAnIncarnation) {
  start(12, 100, 50);
  set_time(1h);
  finish();
  EXPECT_EQ(first_segment, 12);
  EXPECT_TRUE(host->is_ready());
}

class StandInRunTest : public HostRunTest {
 protected:
  void start_with_guests(std::uint32_t segments, std::uint32_t segment_ms, Duration time = -100ms) {
    run.settings.hosts = 2;
    run.settings.stand_ins = true;
    start(segments, segment_ms, 600'000);
    ASSERT_TRUE(loop.run_until([&] { return host->most_guests() > 0; }, kPatience));
    set_time(time);
    host->seat(run.settings.assignment().seats(host_number), guests);
  }

  GuestSeats guests = seats_in({{1, {3, 12}}});
};

TEST_F(StandInRunTest, ABatchHasItsGuestsUnlessItLacksSlots) {
  start_with_guests(2, 100, -kLead / 2);
  air(0);
  air(1, {0, 25});
  finish();
  EXPECT_EQ(batches.at(0).outcomes, simulated_seats(run, 0));
  EXPECT_EQ(batches[0].guests, simulated_guests(run, 0, guests));
  EXPECT_TRUE(batches.at(1).guests.empty());
}

TEST_F(StandInRunTest, AWholeBlockIsPreviewedLongBeforeItsSealOnceAReadingConfirmsIt) {
  run.scenario.spread_ms = 50'000;
  start_with_guests(2, 500, -kLead / 2);
  air(0);
  const Subscription answers = loop.every(10ms, [&] {
    readings = {{BootClock::now(), clock->at_most(BootClock::now())}};
  });
  ASSERT_TRUE(loop.run_until([&] { return !previews.empty(); }, kPatience));
  EXPECT_TRUE(batches.empty());
  EXPECT_EQ(previews[0].outcomes, simulated_seats(run, 0));
  EXPECT_EQ(previews[0].guests, simulated_guests(run, 0, guests));
  set_time(1h);
  finish();
  EXPECT_EQ(previews[0].plans_heard, batches.at(0).plans_heard);
}

TEST_F(StandInRunTest, AGuestThatJoinsAFinishedSegmentNeedsAReadingOfItsOwn) {
  host_number = 2;
  const GuestSeats later = std::exchange(guests, {});
  start_with_guests(2, 500);
  air(0);
  air(1);
  run_until_time(600ms);
  const Instant ordered = BootClock::now();
  readings = {{ordered, clock->at_most(ordered)}};
  host->seat(0, later);
  finish();

  EXPECT_TRUE(batches.at(0).outcomes.empty());
  EXPECT_EQ(batches[0].guests, simulated_guests(run, 0, later));
  EXPECT_GT(batches[0].unconfirmed.value().decoded_by, ordered);
}

TEST_F(StandInRunTest, SoDoesOneThatDecodesAfterOwnPhonesWhoseMissesMakeADraft) {
  run.scenario.groups[0].target_layer = 2;
  const GuestSeats later = std::exchange(guests, {});
  start_with_guests(2, 500);
  air(0);
  air(1);
  run_until_time(600ms);
  const Instant ordered = BootClock::now();
  readings = {{ordered, clock->at_most(ordered)}};
  host->seat(15, later);
  finish();

  EXPECT_GT(drafts, 0);
  EXPECT_EQ(batches.at(0).guests, simulated_guests(run, 0, later));
  EXPECT_GT(batches[0].unconfirmed.value().decoded_by, ordered);
}

TEST_F(StandInRunTest, APauseInTheTurnDropsGuestsWhateverTheyDecoded) {
  started_ago = 1h;
  start_with_guests(1, 500);
  air(0);
  host->seat(15, {});
  run_until_time(400ms);
  host->seat(15, guests);
  TestClock::advance(700ms);
  finish();
  EXPECT_THAT(batches.at(0).outcomes, Each(absent(Absence::kPaused)));
  EXPECT_TRUE(batches[0].guests.empty());
  EXPECT_THAT(host->take_played_turns(), testing::ElementsAre(PlayedTurn{.was_away = true}));
}

TEST_F(StandInRunTest, AHostThatBeginsOnAirClaimsNothingWhileABlockThatItLacksHasItsTurn) {
  start_with_guests(3, 10'000, 11s);
  ASSERT_EQ(first_segment, 2);
  EXPECT_FALSE(host->can_play());
  set_time(turn_of(run.scenario, 1).from + 1s);
  EXPECT_FALSE(host->can_play());
  set_time(turn_of(run.scenario, 1).to);
  EXPECT_TRUE(host->can_play());
  set_time(1h);
  finish();
}

}  // namespace
}  // namespace layercast
