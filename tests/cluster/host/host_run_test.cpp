// A host's run in real time, on a feed that the test scripts.
#include "cluster/host/host_run.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "cluster/host/processes.h"
#include "cluster/receiver/timetable.h"
#include "support/small_run.h"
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

class HostRunTest : public testing::Test {
 protected:
  void start(std::uint32_t segments, std::uint32_t segment_ms, std::uint32_t deadline_ms) {
    run.scenario.segments = segments;
    run.scenario.segment_ms = segment_ms;
    run.scenario.deadline_ms = deadline_ms;
    host.emplace(
        loop, metrics, run.settings, 0,
        HostRunHandlers{.clock = [this] { return read_clock(); },
                        .feed = {.evidence =
                                     [this](const RangeSet& slots) {
                                       return slots.empty() ? FeedEvidence{} : evidence;
                                     },
                                 .outages = [this] { return outages; }},
                        .began = [this](std::uint32_t first) { first_segment = first; },
                        .sealed = [this](Batch batch) { batches.push_back(std::move(batch)); }});
    ASSERT_TRUE(loop.run_until([&] { return host->is_ready(); }, kPatience));
  }

  // It is this time when the host next asks.
  void set_time(Duration run_time) {
    next_reading = run_time;
    ASSERT_TRUE(loop.run_until([&] { return !next_reading; }, kPatience));
  }

  std::optional<RunClock> read_clock() {
    if (const std::optional<Duration> run_time = std::exchange(next_reading, std::nullopt)) {
      const Instant origin = BootClock::now() - *run_time;
      clock = {origin, origin};
    }
    return clock;
  }

  void air(std::uint32_t segment, Range slots = {0, SmallRun::kBudget}, std::uint64_t seed = 1) {
    const EncodedSegment encoded = run.encode(segment, seed);
    for (auto slot = slots.begin; slot < slots.end; ++slot) {
      host->slot_arrived(SlotNumber{segment} * SmallRun::kBudget + slot, encoded.packet(slot));
    }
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

  SmallRun run{30, 3};
  Loop loop;
  Metrics metrics;
  std::optional<Duration> next_reading;
  std::optional<RunClock> clock;
  FeedEvidence evidence;
  std::vector<Outage> outages;
  std::optional<std::uint32_t> first_segment;
  std::vector<Batch> batches;
  std::optional<HostRun> host;
};

auto absent(Absence absence) { return Field(&Outcome::absent, absence); }

TEST_F(HostRunTest, StrayPacketsChangeNoOutcomeAndTheLastSegmentClosesOnItsDeadline) {
  start(2, 100, 3000);
  set_time(-100ms);
  const EncodedSegment other_segment = run.encode(1);
  host->slot_arrived(0, other_segment.packet(0));
  host->slot_arrived(1, run.encode(0).packet(2));
  host->slot_arrived(2, run.encode(0).packet(2).first(100));
  host->slot_arrived(SlotNumber{1} << 40, {});
  SmallRun other_run(1);
  other_run.settings.id = 78;
  host->slot_arrived(3, other_run.encode(0).packet(3));
  air(0);
  air(1);
  air(1, {5, 6}, 2);
  finish();

  EXPECT_GE(clock->at_most(BootClock::now()), run.scenario.deadline_of(1) + kSealDelay);
  EXPECT_EQ(metrics.counter("host_foreign_packets_total", "").Value(), 5);
  for (const Batch& batch : batches) {
    EXPECT_EQ(batch.outcomes, run.simulate(batch.segment));
    EXPECT_TRUE(batch.missing_slots.empty());
    EXPECT_EQ(batch.feed_delays.count(), SmallRun::kBudget);
    EXPECT_EQ(batch.plans_heard.size(), 1 + batch.segment);
  }
}

TEST_F(HostRunTest, MissingSlotsAreReportedWithTheFeedsEvidenceAndAreNoAbsence) {
  run.scenario.groups[0].loss = {};
  start(2, 50, 1000);
  set_time(-100ms);
  air(1, {0, 25});
  evidence = {.known_aired = RangeSet({0, SmallRun::kBudget + 40}), .isolated = true};
  finish();

  EXPECT_EQ(batches.at(0).missing_slots, RangeSet({0, SmallRun::kBudget}));
  EXPECT_EQ(batches.at(1).missing_slots, RangeSet({25, SmallRun::kBudget}));
  EXPECT_EQ(batches[1].known_aired, RangeSet({25, 40}));
  EXPECT_TRUE(batches[1].isolated);
  EXPECT_THAT(batches[1].outcomes, Each(absent(Absence::kPresent)));
  EXPECT_THAT(batches[1].outcomes,
              Each(Field(&Outcome::cause, AnyOf(Cause::kFeed, Cause::kMissed))));
}

TEST_F(HostRunTest, ACutThatMadeSlotsOverdueIsReportedThoughEveryPhoneGotToUseThem) {
  start(1, 50, 4000);
  set_time(-100ms);
  evidence.isolated = true;
  air(0, {0, 25});
  run_until_time(2300ms);
  air(0, {25, SmallRun::kBudget});
  finish();

  EXPECT_EQ(batches.at(0).outcomes, run.simulate(0));
  EXPECT_TRUE(batches[0].missing_slots.empty());
  EXPECT_TRUE(batches[0].isolated);
  EXPECT_EQ(batches[0].overdue_slots, RangeSet({25, SmallRun::kBudget}));
}

TEST_F(HostRunTest, ACutThatHealsBeforeAnySlotIsOverdueIsNot) {
  start(1, 50, 4000);
  set_time(-100ms);
  evidence.isolated = true;
  run_until_time(100ms);
  air(0);
  finish();
  EXPECT_FALSE(batches.at(0).isolated);
}

TEST_F(HostRunTest, BatchesWaitInOrderForTheProofOfACutEvenPastTheEndOfTheRun) {
  start(3, 50, 100);
  set_time(-100ms);
  evidence.undecided = true;
  air(1);
  run_until_time(run.scenario.deadline_of(2) + kSealDelay + 200ms);
  EXPECT_TRUE(batches.empty());
  evidence = {.isolated = true};
  finish();
  EXPECT_TRUE(batches.at(0).isolated);
  EXPECT_TRUE(batches.at(2).isolated);
}

TEST_F(HostRunTest, ABatchListsOnlyTheOutagesThatCouldExplainAnothers) {
  start(301, 50, 50);
  outages = {{.from = 1s, .to = 2s}, {.from = 4s, .to = 6s}};
  set_time(run.scenario.start_of(299));
  finish();
  EXPECT_THAT(batches.at(0).outages, testing::ElementsAre(outages[1]));
}

TEST_F(HostRunTest, ThatIncludesOneThatBeganJustAfterItsLastSlotCame) {
  start(1, 50, 300);
  outages = {{.from = 290ms, .to = 550ms}};
  set_time(-100ms);
  air(0);
  finish();
  EXPECT_EQ(batches.at(0).outages, outages);
}

TEST_F(HostRunTest, SlotsPastTheDeadlineCountAsMissing) {
  start(1, 50, 50);
  set_time(-100ms);
  run_until_time(run.scenario.deadline_of(0) + 1ms);
  air(0);
  finish();
  EXPECT_EQ(batches.at(0).missing_slots.count(), SmallRun::kBudget);
  EXPECT_THAT(batches[0].outcomes, Each(Field(&Outcome::layer, 0)));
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

TEST_F(HostRunTest, SegmentsLostToTheHostsPauseArePausedAndNotTheFeeds) {
  start(9, 200, 1000);
  set_time(-100ms);
  air(0);
  run_until_time(450ms);
  std::this_thread::sleep_for(700ms);
  finish();

  for (const std::uint32_t segment : {1, 2, 3, 4, 5, 6}) {
    EXPECT_THAT(batches.at(segment).outcomes, Each(absent(Absence::kPaused))) << segment;
  }
  EXPECT_THAT(batches.at(0).outcomes, Each(absent(Absence::kPresent)));
}

TEST_F(HostRunTest, AHostThatIsPausedWhileItStartsAReceiverIsPaused) {
  start(5, 200, 200);
  set_time(-100ms);
  hold_up_next_fork(host_holdup, 1200ms);
  kill(receivers().at(0), SIGKILL);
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

TEST_F(HostRunTest, AMachineFrozenWithItsClockFor500SegmentsSealsThemAllAndResumes) {
  start(502, 200, 3000);
  set_time(-100ms);
  set_time(run.scenario.start_of(501));
  air(501);
  finish();

  for (std::uint32_t segment = 0; segment < 500; ++segment) {
    ASSERT_THAT(batches.at(segment).outcomes, Each(absent(Absence::kPaused))) << segment;
  }
  EXPECT_EQ(batches.at(501).outcomes, run.simulate(501));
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

TEST_F(HostRunTest, AHostThatJoinsAfterTheLastSegmentStillBeginsAnIncarnation) {
  start(12, 100, 50);
  set_time(1h);
  finish();
  EXPECT_EQ(first_segment, 12);
  EXPECT_TRUE(host->is_ready());
}

}  // namespace
}  // namespace layercast
