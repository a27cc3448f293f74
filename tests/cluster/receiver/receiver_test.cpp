// A receiver with the test as its host. Its clock moves only as the test says.
#include "cluster/receiver/receiver.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "cluster/receiver/timetable.h"
#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class Bench {
 public:
  explicit Bench(const SmallRun& run, std::uint32_t waves = 1) : run_(run), waves_(waves) {
    restart();
  }

  bool is_core_booked = false;

  ResultTable& table() { return table_; }

  void restart() {
    receiver_.emplace(run_.settings, PhoneShare{run_.settings.assignment()}, ring_, table_, waves_,
                      nullptr,
                      Clocks{[this] { return now_ += step_(); }, [this] { return usage(); },
                             [this](Instant, Instant) { return !is_core_booked; }});
  }

  // For a step: time that passes while the receiver is off its core. It runs for all other time.
  Duration queued(Duration time) { return stolen(time, /*counts_as_running=*/false); }
  Duration stolen(Duration time, bool counts_as_running = true) {
    not_sampled_ += time;
    if (!counts_as_running) not_running_ += time;
    return time;
  }
  Duration stopped(Duration time) {
    ++sleeps_;
    return queued(time);
  }

  // How far the clock moves before each reading. A cohort reads it as it starts, and for each
  // layer.
  void set_step(std::function<Duration()> step) { step_ = std::move(step); }
  // And how far it moves as the kernel returns the thread's usage.
  void set_step_in_usage(std::function<Duration()> step) { step_in_usage_ = std::move(step); }

  void set_time(Duration time, std::uint32_t unsealed = 0) {
    writer_.announce({now_ - time, unsealed});
  }
  void set_time_of(std::uint32_t segment, Duration time) {
    writer_.advance_clock(segment, now_ - time);
  }

  void air(const EncodedSegment& block, Range slots = {0, SmallRun::kBudget}) {
    for (auto slot = slots.begin; slot < slots.end; ++slot) {
      writer_.write(block.air().segment, slot, block.packet(slot));
    }
  }
  void close(std::uint32_t segment) { writer_.close(segment); }

  void play_a_cohort() { ASSERT_EQ(receiver_->work(), 0s); }

  // Returns how long it then means to sleep.
  std::optional<Duration> play_all_that_is_due() {
    std::optional<Duration> rest = 0s;
    while (rest == 0s) rest = receiver_->work();
    return rest;
  }

  // It sleeps through its rests.
  void finish_the_first_segment() {
    for (auto rest = play_all_that_is_due(); table_.reached() == 0; rest = play_all_that_is_due()) {
      now_ += stopped(rest.value());
    }
  }

  // Of the phones that were played.
  std::vector<Outcome> outcomes(std::uint32_t segment) const {
    std::vector<Outcome> found;
    for (std::uint32_t place = 0; place < run_.scenario.phones(); ++place) {
      if (const auto result = table_.result(segment, place)) found.push_back(result->outcome);
    }
    return found;
  }

  std::uint32_t retried(std::uint32_t segment) const {
    std::uint32_t count = 0;
    for (std::uint32_t place = 0; place < run_.scenario.phones(); ++place) {
      if (table_.result(segment, place).value_or(PhoneResult{}).was_retried) ++count;
    }
    return count;
  }

 private:
  ThreadUsage usage() {
    constexpr Duration kTick = 4ms;
    const Duration time = now_.time_since_epoch();
    const ThreadUsage read{time - not_running_, (time - not_sampled_) / kTick * kTick, kTick,
                           sleeps_};
    now_ += step_in_usage_();
    return read;
  }

  const SmallRun& run_;
  const std::uint32_t waves_;
  Instant now_{100h};
  Duration not_running_{};
  Duration not_sampled_{};
  std::int64_t sleeps_ = 1;
  std::function<Duration()> step_ = [] { return 0s; };
  std::function<Duration()> step_in_usage_ = [] { return 0s; };
  const RingShape shape_ = RingShape::of(run_.scenario, {});
  AlignedBytes ring_memory_ = AlignedBytes(shape_.bytes());
  AlignedBytes table_memory_ = AlignedBytes(ResultTable::bytes_for(run_.settings));
  ResultTable table_{table_memory_, run_.settings};
  RingWriter writer_{ring_memory_, shape_, {}};
  RingReader ring_{ring_memory_};
  std::optional<Receiver> receiver_;
};

// Its phones lose nothing, and have a margin of 80 ms in a window of a minute.
struct LateSpreadRun : SmallRun {
  explicit LateSpreadRun(std::uint32_t phones) : SmallRun(phones, 1, {0, 0}) {
    scenario.spread_ms = scenario.deadline_ms - 80;
  }
};

// Three layers in turn, in two modes if the run has any. Now and then the receiver is a new one.
void expect_the_outcomes_of_a_simulation(SmallRun& run) {
  run.scenario.spread_ms = 45'000;
  run.scenario.video.sizes = {{200, 640, 640}};
  MadeUpSegment made({}, run.scenario.packet_bytes);
  const std::uint8_t fast = run.scenario.modes.empty() ? 0 : 1;
  if (fast != 0) made.plan.mode_bytes = {32, 64};
  made.add_layers({{200, 20}, {640, 20, {}, fast}, {640, 20, {}, fast}});
  made.plan.segment = 0;
  for (std::uint32_t slot = 0; slot < SmallRun::kBudget; ++slot) {
    made.plan.allocation.schedule[slot] = 1 + slot % 3;
  }
  const EncodedSegment block = made.encode();

  Bench bench(run);
  bench.air(block);
  bench.set_time(run.scenario.start_of(1));
  for (int cohort = 1; bench.outcomes(0).size() < run.scenario.phones(); ++cohort) {
    if (cohort % 25 == 0) bench.restart();
    ASSERT_NO_FATAL_FAILURE(bench.play_a_cohort());
  }
  Phones phones(run.scenario);
  phones.tune(block.air());
  for (std::uint32_t phone = 0; phone < run.scenario.phones(); ++phone) {
    ASSERT_EQ(bench.table().result(0, phone)->outcome, phones.play(phone)) << phone;
  }
}

TEST(Receiver, PhonesFareAsInASimulationInAnyCohortEvenWithCorruption) {
  SmallRun run(300);
  run.scenario.groups[0].loss = {TimedBursts{{0.05, 0.4}, 3000}, 0.02};
  expect_the_outcomes_of_a_simulation(run);
}

TEST(Receiver, PhonesFareAsInASimulationInAnyCohortWithModes) {
  SmallRun run(300);
  run.scenario.modes = {{"robust", 32}, {"fast", 64}};
  run.scenario.groups[0].loss.modes = {{}, {.extra = {0, 0.3}}};
  expect_the_outcomes_of_a_simulation(run);
}

TEST(Receiver, ACrowdMayTakeManyMarginsWhileEachPhoneTakesLessThanOne) {
  const LateSpreadRun run(500);
  Bench bench(run);
  bench.set_step([] { return 4ms; });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
  bench.play_all_that_is_due();

  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
  EXPECT_EQ(bench.table().reached(), 1);
  Duration last{};
  for (std::uint32_t place = 0; place < 500; ++place) {
    const PhoneResult result = *bench.table().result(0, place);
    ASSERT_EQ(std::chrono::floor<std::chrono::milliseconds>(result.latency), 8ms);
    last = std::max(last, result.decode_time);
  }
  EXPECT_GT(last, 2 * run.scenario.times().margin());
}

TEST(Receiver, ALayerThatTakesLongerThanTheMarginIsMissedLongBeforeTheDeadline) {
  const LateSpreadRun run(5);
  for (const auto& [time, outcome] : {std::pair(Duration(40ms), Outcome{2, Cause::kNone}),
                                      std::pair(40ms + 1ns, Outcome{1, Cause::kMissed}),
                                      std::pair(80ms + 1ns, Outcome{0, Cause::kMissed})}) {
    Bench bench(run);
    bench.set_step([each = time] { return each; });
    bench.air(run.encode(0));
    bench.set_time(run.scenario.start_of(1));
    bench.play_all_that_is_due();
    EXPECT_EQ(bench.outcomes(0), std::vector(5, outcome));
  }
}

TEST(Receiver, AStopCostsOnlyTheRunningCohortWhichGetsNoSecondTry) {
  const LateSpreadRun run(300);
  std::int64_t most = 0;
  for (int stall = 100; stall < 105; ++stall) {
    Bench bench(run);
    bench.set_step([&, left = stall]() mutable { return --left == 0 ? bench.stopped(1s) : 0s; });
    bench.air(run.encode(0));
    bench.set_time(run.scenario.start_of(1));
    bench.play_all_that_is_due();
    bench.restart();
    bench.play_all_that_is_due();

    const std::vector<Outcome> outcomes = bench.outcomes(0);
    const std::int64_t missed = std::ranges::count(outcomes, Cause::kMissed, &Outcome::cause);
    EXPECT_EQ(std::ranges::count(outcomes, Outcome{2, Cause::kNone}), 300 - missed);
    most = std::max(most, missed);
  }
  EXPECT_GT(most, 1);
  EXPECT_LE(most, kLargestCohort);
}

TEST(Receiver, AStopWhileTheUsageIsReadCostsTheCohortToo) {
  const LateSpreadRun run(300);
  Bench bench(run);
  bench.set_step_in_usage(
      [&, left = 20]() mutable { return --left == 0 ? bench.stopped(1s) : 0s; });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
  bench.play_all_that_is_due();

  const std::int64_t missed =
      std::ranges::count(bench.outcomes(0), Cause::kMissed, &Outcome::cause);
  EXPECT_GT(missed, 0);
  EXPECT_LE(missed, kLargestCohort);
  EXPECT_EQ(bench.retried(0), 0U);
}

TEST(Receiver, ACohortThatWasKeptFromItsCoreIsPlayedAgainWithinTheMargin) {
  SmallRun run(300);
  run.scenario.spread_ms = run.scenario.deadline_ms - 80;
  for (const bool is_stolen : {false, true}) {
    std::uint32_t most = 0;
    for (int stall = 100; stall < 105; ++stall) {
      Bench bench(run);
      bench.set_step([&, left = stall]() mutable {
        return --left != 0 ? 100us : is_stolen ? bench.stolen(1s) : bench.queued(1s);
      });
      bench.air(run.encode(0));
      bench.set_time(run.scenario.start_of(1));
      bench.play_all_that_is_due();

      EXPECT_EQ(bench.outcomes(0), run.simulate(0));
      for (std::uint32_t place = 0; place < 300; ++place) {
        ASSERT_LT(bench.table().result(0, place)->latency, 1ms);
      }
      most = std::max(most, bench.retried(0));
    }
    EXPECT_GT(most, 1);
    EXPECT_LE(most, kLargestCohort);
  }
}

// The steps of a lone phone with two layers: the receiver looks, the cohort starts, each layer is
// verified, and the cohort ends.
enum Step { kLook, kStart, kFirstLayer, kSecondLayer, kEnd, kSteps };

PhoneResult result_of_a_lone_phone(const std::function<Duration(Bench&, int)>& step,
                                   Duration before_the_deadline = 10s) {
  const LateSpreadRun run(1);
  Bench bench(run);
  bench.set_step([&, count = 0]() mutable { return step(bench, count++); });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.deadline_of(0) - before_the_deadline);
  bench.finish_the_first_segment();
  return *bench.table().result(0, 0);
}

TEST(Receiver, APhoneThatIsSlowByItselfGetsNoSecondTryEvenIfItAlsoWaited) {
  for (const Duration wait : {0s, 1s}) {
    const PhoneResult result = result_of_a_lone_phone([&](Bench& bench, int step) {
      return step == kSecondLayer ? 81ms + bench.queued(wait) : 0s;
    });
    EXPECT_EQ(result.outcome, (Outcome{1, Cause::kMissed}));
    EXPECT_FALSE(result.was_retried);
  }
}

TEST(Receiver, AStoppedPhoneGetsNoSecondTryEvenIfItAlsoWaited) {
  const PhoneResult result = result_of_a_lone_phone([](Bench& bench, int step) {
    return step == kSecondLayer ? bench.stopped(1ms) + bench.queued(1s) : 0s;
  });
  EXPECT_EQ(result.outcome, (Outcome{1, Cause::kMissed}));
}

TEST(Receiver, APhoneIsPlayedAgainForAsLongAsItIsKeptFromItsCore) {
  const LateSpreadRun run(1);
  Bench bench(run);
  // A try that overruns reads its usage twice.
  bench.set_step_in_usage([&, count = 0]() mutable {
    return ++count < 40 && count % 2 == 1 ? bench.queued(100ms) : 0s;
  });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.deadline_of(0) - 10s);
  bench.finish_the_first_segment();
  const PhoneResult result = *bench.table().result(0, 0);
  EXPECT_EQ(result.outcome, (Outcome{2, Cause::kNone}));
  EXPECT_TRUE(result.was_retried);
}

// Its first try waits for the core, and takes that long by itself.
void play_after_a_wait(Bench& bench, const SmallRun& run, Duration own) {
  bench.set_step_in_usage(
      [&bench, own, count = 0]() mutable { return count++ == 0 ? own + bench.queued(100ms) : 0s; });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
}

TEST(Receiver, RepeatsNothingWhileAnotherHasBookedItsCore) {
  const LateSpreadRun run(1);
  Bench bench(run);
  play_after_a_wait(bench, run, 0s);
  bench.is_core_booked = true;
  EXPECT_LE(bench.play_all_that_is_due(), run.scenario.times().margin());
  EXPECT_THAT(bench.outcomes(0), ElementsAre(Outcome{0, Cause::kMissed}));
  EXPECT_EQ(bench.retried(0), 0);

  bench.is_core_booked = false;
  bench.finish_the_first_segment();
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
}

TEST(Receiver, BooksItsCoreForFirstTriesOnlyOnceItsPhonesHaveProvedDear) {
  const LateSpreadRun run(1);
  for (const auto& [own, played] : {std::pair(1ms, 1U), std::pair(30ms, 0U)}) {
    Bench bench(run);
    play_after_a_wait(bench, run, own);
    bench.finish_the_first_segment();
    bench.is_core_booked = true;
    bench.air(run.encode(1));
    bench.set_time(run.scenario.start_of(2));
    bench.play_all_that_is_due();
    EXPECT_EQ(bench.outcomes(1).size(), played);
  }
}

TEST(Receiver, PhonesThatOverranOnlyByEachOthersWorkArePlayedAgainOneByOne) {
  const LateSpreadRun run(300);
  Bench bench(run);
  // Cohorts have grown by then.
  bench.set_step_in_usage([count = 0]() mutable { return ++count == 7 ? 81ms : 0ms; });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
  bench.play_all_that_is_due();

  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
  EXPECT_GT(bench.retried(0), 1);
}

TEST(Receiver, ASecondTryThatIsSlowByItselfIsMissed) {
  const PhoneResult result = result_of_a_lone_phone([](Bench& bench, int step) -> Duration {
    if (step == kSecondLayer) return bench.queued(1s);
    return step == kSecondLayer + kSteps ? 81ms : 0s;
  });
  EXPECT_EQ(result.outcome, (Outcome{1, Cause::kMissed}));
  EXPECT_TRUE(result.was_retried);
}

TEST(Receiver, ASecondTryPastTheDeadlineNeitherCountsNorTakesALayerAway) {
  const PhoneResult result = result_of_a_lone_phone(
      [](Bench& bench, int step) -> Duration {
        if (step == kSecondLayer) return bench.queued(990ms);
        return step == kFirstLayer + kSteps ? 20ms : 0s;
      },
      1s);
  EXPECT_EQ(result.outcome, (Outcome{1, Cause::kMissed}));
  EXPECT_TRUE(result.was_retried);
}

TEST(Receiver, AbandonsASegmentAtItsDeadlineThoughTheCohortHasMarginLeft) {
  const LateSpreadRun run(500);
  Bench bench(run);
  bench.set_step([] { return 10ms; });
  bench.air(run.encode(0));
  bench.set_time(run.scenario.deadline_of(0) - 39ms);
  bench.play_all_that_is_due();
  EXPECT_THAT(bench.outcomes(0), ElementsAre(Outcome{1, Cause::kMissed}));
  EXPECT_EQ(bench.table().reached(), 1);
}

TEST(Receiver, PlaysNoPhoneUntilItsBlockIsPublishedAndCallsNoMissingSlotLoss) {
  const SmallRun run(20, 1, {0, 0});
  Bench bench(run);
  bench.air(run.encode(0), {0, 25});
  bench.set_time(run.scenario.start_of(1) + 20s);
  EXPECT_EQ(bench.play_all_that_is_due(), 40s);
  EXPECT_THAT(bench.outcomes(0), IsEmpty());

  bench.close(0);
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.outcomes(0), std::vector(20, Outcome{1, Cause::kFeed}));
  bench.close(1);
  bench.set_time(run.scenario.start_of(2));
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.outcomes(1), std::vector(20, Outcome{0, Cause::kFeed}));
}

TEST(Receiver, ALateBlockDoesNotHoldUpTheNextAndGoesFirstWhenItComes) {
  SmallRun run(20);
  run.scenario.segment_ms = 100;
  Bench bench(run);
  bench.air(run.encode(1));
  bench.set_time(run.scenario.start_of(2));
  bench.play_a_cohort();
  EXPECT_EQ(bench.outcomes(1).size(), 1);
  EXPECT_EQ(bench.table().reached(), 0);

  bench.air(run.encode(0));
  bench.play_a_cohort();
  EXPECT_EQ(bench.outcomes(0).size(), 1);
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
  EXPECT_EQ(bench.outcomes(1), run.simulate(1));
}

TEST(Receiver, WaitsForItsWave) {
  constexpr std::uint32_t kWaves = 400;
  const SmallRun run(1);
  const Duration delay = wave_delay(run.scenario, kWaves, 0, 0);
  Bench bench(run, kWaves);
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
  EXPECT_EQ(bench.play_all_that_is_due(), delay);
  EXPECT_THAT(bench.outcomes(0), IsEmpty());
  EXPECT_EQ(bench.table().due_at(), run.scenario.start_of(1) + delay);

  bench.set_time(bench.table().due_at());
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.outcomes(0), run.simulate(0));
}

TEST(Receiver, PlaysNothingPastItsDeadline) {
  const SmallRun run(20);
  Bench bench(run);
  bench.air(run.encode(0));
  bench.set_time(run.scenario.deadline_of(0));
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.table().reached(), 1);
  EXPECT_THAT(bench.outcomes(0), IsEmpty());
}

TEST(Receiver, JudgesABlockByItsOwnClockWhenTheHostsHasGoneBack) {
  const SmallRun run(20);
  Bench bench(run);
  bench.set_time_of(0, run.scenario.deadline_of(0));
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.table().reached(), 1);
  EXPECT_THAT(bench.outcomes(0), IsEmpty());
}

TEST(Receiver, GoesOnWhereItsLastProcessStopped) {
  const SmallRun run(3, 1, {0, 0});
  Bench bench(run);
  bench.table().set_result(0, 1, {{1, Cause::kMissed}});
  bench.table().set_result(0, 2, {{1, Cause::kFailed}});
  bench.air(run.encode(0));
  bench.set_time(run.scenario.start_of(1));
  bench.play_all_that_is_due();
  EXPECT_THAT(bench.outcomes(0), ElementsAre(Outcome{2, Cause::kNone}, Outcome{1, Cause::kMissed},
                                             Outcome{1, Cause::kFailed}));
}

TEST(Receiver, ARestartedOnePlaysEveryBlockThatIsStillInTheRing) {
  SmallRun run(50);
  run.scenario.segments = 10;
  run.scenario.segment_ms = 10'000;
  run.scenario.deadline_ms = 400'000;
  run.scenario.spread_ms = 200'000;
  Bench bench(run);
  for (std::uint32_t segment = 0; segment < 10; ++segment) bench.air(run.encode(segment));
  bench.set_time(run.scenario.times().block_end(9));

  EXPECT_EQ(bench.play_all_that_is_due(), std::nullopt);
  for (std::uint32_t segment = 0; segment < 10; ++segment) {
    EXPECT_EQ(bench.outcomes(segment), run.simulate(segment));
  }
}

TEST(Receiver, HoldsAndPlaysAllTheBacklogThatAnExtraHeadStartAllows) {
  SmallRun run(20);
  run.scenario.segments = 30;
  run.scenario.segment_ms = run.scenario.deadline_ms = 100;
  run.scenario.extra_head_start = 1s;
  const SegmentTimes times = run.scenario.times();
  ASSERT_EQ(times.opening(11), times.deadline(0));
  Bench bench(run);
  for (std::uint32_t segment = 0; segment <= 10; ++segment) bench.air(run.encode(segment));
  bench.set_time(times.opening(10));
  bench.play_all_that_is_due();
  for (std::uint32_t segment = 0; segment <= 10; ++segment) {
    EXPECT_EQ(bench.outcomes(segment), run.simulate(segment)) << segment;
  }
}

TEST(Receiver, KeepsResultsForAHostThatHasYetToSealThem) {
  const SmallRun run(20);
  const std::uint32_t same_row = ResultTable::rows_for(run.scenario);
  Bench bench(run);
  for (const std::uint32_t segment : {0U, same_row}) {
    bench.air(run.encode(segment));
    bench.set_time(run.scenario.start_of(segment + 1));
    bench.play_all_that_is_due();
    EXPECT_EQ(bench.outcomes(0), run.simulate(0));
  }
  EXPECT_LT(bench.play_all_that_is_due(), 10ms);
  bench.set_time(run.scenario.start_of(same_row + 1), 1);
  bench.play_all_that_is_due();
  EXPECT_EQ(bench.outcomes(same_row), run.simulate(same_row));
}

TEST(PhoneShare, EveryPhoneHasOnePlace) {
  const PhoneAssignment assignment{.phones = 103, .hosts = 4, .receivers_per_host = 30};
  std::vector<int> places(assignment.phones);
  for (std::uint32_t host = 0; host < assignment.hosts; ++host) {
    for (std::uint32_t receiver = 0; receiver < assignment.receivers_per_host; ++receiver) {
      const PhoneShare share{assignment, host, receiver};
      for (std::uint32_t place = 0; place < share.phones(); ++place) {
        ++places.at(share.phone_at(place));
      }
    }
  }
  EXPECT_THAT(places, Each(1));
}

}  // namespace
}  // namespace layercast
