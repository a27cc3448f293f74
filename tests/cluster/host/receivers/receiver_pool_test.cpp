// Real receiver processes, with the test as the master of run time.
#include "cluster/host/receivers/receiver_pool.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/ptrace.h>

#include <algorithm>
#include <csignal>

#include "cluster/host/processes.h"
#include "cluster/host/receivers/child_state.h"
#include "cluster/host/simulated_guests.h"
#include "os/machine.h"
#include "support/lower_limit.h"
#include "support/small_run.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class ReceiverPoolTest : public testing::Test {
 protected:
  void start(std::uint32_t hosts_here = 1, std::uint32_t host = 0) {
    write_file(folder / "counts", "oom_kill 0\n");
    pool.emplace(run.settings, host, folder / "counts", hosts_here);
    ASSERT_TRUE(tend_until([&] { return pool->is_ready(); }));
  }

  [[nodiscard]] bool tend_until(const std::function<bool()>& holds) {
    return soon([&] {
      if (hears_signals) pool->check_signals(BootClock::now());
      check_holds();
      pool->check_ready(BootClock::now());
      if (holds()) return true;
      pool->start_some();
      return false;
    });
  }

  void check_holds() {
    const Instant now = BootClock::now();
    pool->check_holds(now, run.scenario.start_of(turn.segment + 1) + (now - turn.begins));
  }

  // The segment's turn begins now.
  void air(std::uint32_t segment) { air(segment, run.encode(segment)); }
  void air_after_every_wave(std::uint32_t segment) {
    air(segment, run.encode(segment), run.scenario.times().frame_length() * 4 / 5);
  }
  void air(std::uint32_t segment, const EncodedSegment& encoded, Duration ago = {}) {
    turn = {segment, BootClock::now() - ago, Instant::max()};
    pool->ring().announce({turn.begins - run.scenario.start_of(segment + 1), segment});
    for (std::uint32_t slot = 0; slot < run.scenario.budget; ++slot) {
      pool->ring().write(segment, slot, encoded.packet(slot));
    }
  }

  // Seals the segment over and over, until its outcomes are those given.
  void expect_outcomes(const std::vector<Outcome>& expected) {
    EXPECT_TRUE(tend_until([&] {
      pool->add_to(batch, turn, BootClock::now());
      return batch.outcomes == expected;
    }));
    EXPECT_EQ(batch.outcomes, expected);
  }

  // The simulated outcomes, with those of receiver 1's phones changed.
  std::vector<Outcome> but_for_receiver_1(const std::function<void(Outcome&)>& change) const {
    std::vector<Outcome> outcomes = run.simulate(turn.segment);
    for (std::uint32_t seat = 0; seat < outcomes.size(); ++seat) {
      if (seat % run.settings.receivers_per_host == 1) change(outcomes[seat]);
    }
    return outcomes;
  }

  void end_receiver_1(int signal) {
    kill(receivers().at(1), signal);
    ASSERT_TRUE(tend_until([&] { return !pool->is_ready(); }));
  }

  void stop_receiver_1() {
    const pid_t pid = receivers().at(1);
    ASSERT_TRUE(soon([&] { return status_of(pid, "State") == "S"; }));
    kill(pid, SIGSTOP);
    ASSERT_TRUE(soon([&] { return status_of(pid, "State") == "T"; }));
  }

  void await_ready() {
    ASSERT_TRUE(tend_until([&] { return pool->is_ready(); }));
  }

  const LowerLimit no_core_files{RLIMIT_CORE, 0};
  const TemporaryDirectory folder;
  SmallRun run{30, 3};
  std::optional<ReceiverPool> pool;
  bool hears_signals = true;
  Turn turn;
  Batch batch;
};

TEST_F(ReceiverPoolTest, PhonesFareAsInASimulationWhicheverProcessHoldsThem) {
  start();
  for (std::uint32_t segment = 0; segment < 8; ++segment) {
    air(segment);
    expect_outcomes(run.simulate(segment));
  }
  EXPECT_EQ(batch.receiver_restarts, 0);
  EXPECT_GT(batch.cpu_time, 0s);
}

TEST_F(ReceiverPoolTest, APhoneThatALivingReceiverHasNotPlayedMissedAndIsPresent) {
  start();
  pool->add_to(batch, {0, BootClock::now(), Instant::max()}, BootClock::now());
  EXPECT_EQ(batch.outcomes, std::vector(run.scenario.phones(), Outcome{0, Cause::kMissed}));
}

TEST_F(ReceiverPoolTest, AKilledReceiverIsDownWhateverItDecodedAndResumes) {
  start();
  for (const int signal : {SIGKILL, SIGTERM}) {
    air(turn.segment + 1);
    expect_outcomes(run.simulate(turn.segment));
    end_receiver_1(signal);
    expect_outcomes(but_for_receiver_1([](Outcome& one) { one.absent = Absence::kDown; }));
    await_ready();
  }
  air(3);
  expect_outcomes(run.simulate(3));
  EXPECT_EQ(batch.receiver_restarts, 2);
  EXPECT_EQ(batch.slowest_resume, 1);
}

TEST_F(ReceiverPoolTest, AReceiverThatAbortsHasFailedAndIsNotAbsent) {
  start();
  air(0);
  expect_outcomes(run.simulate(0));
  end_receiver_1(SIGABRT);
  EXPECT_THAT(pool->obstacle(), HasSubstr("receiver 2 ended by signal 6"));
  expect_outcomes(but_for_receiver_1([](Outcome& one) { one = {0, Cause::kFailed}; }));
  EXPECT_TRUE(batch.crashed_seats.contains(1) && !batch.crashed_seats.contains(0));

  await_ready();
  EXPECT_EQ(pool->obstacle(), "");
  air(1);
  expect_outcomes(run.simulate(1));
}

TEST_F(ReceiverPoolTest, OneThatFailsAtOnceWaitsForHalfASegmentAtMost) {
  run.scenario.segment_ms = 20;
  AlignedBytes table(ResultTable::bytes_for(run.settings));
  ReceiverProcess receiver(run.scenario, {run.settings.assignment(), 0, 0}, {table, run.settings});
  receiver.prepare_start();
  const Instant now = BootClock::now();
  receiver.note_ending({.signal = SIGSEGV}, Blame::kOwn, now);
  EXPECT_LE(receiver.next_start(), now + 10ms);
}

TEST_F(ReceiverPoolTest, OneThatIsKilledWhileMemoryRunsOutMissesInDoubt) {
  start();
  kill(receivers().at(1), SIGKILL);
  write_file(folder / "counts", "oom_kill 1\n");
  ASSERT_TRUE(soon([&] {
    pool->check_signals(BootClock::now());
    return !pool->is_ready();
  }));
  pool->add_to(batch, {0, BootClock::now(), Instant::max()}, BootClock::now());
  EXPECT_EQ(batch.outcomes.at(1), (Outcome{0, Cause::kInDoubt}));
  EXPECT_EQ(batch.doubt, Doubt::kMemory);
}

TEST_F(ReceiverPoolTest, SoDoesOneThatIsStoppedBetweenItsTurnAndItsDeadline) {
  start();
  const Instant turn_ended = BootClock::now();
  stop_receiver_1();
  pool->check_signals(BootClock::now());
  pool->add_to(batch, {0, turn_ended - 1s, turn_ended}, BootClock::now());
  pool->doubt_misses_if_paused(batch, turn_ended, BootClock::now(), false);
  EXPECT_EQ(batch.outcomes.at(0), (Outcome{0, Cause::kMissed}));
  EXPECT_EQ(batch.outcomes.at(1), (Outcome{0, Cause::kInDoubt}));
}

TEST_F(ReceiverPoolTest, AReceiverThatHasYetToResumeShowsHowLongItHasTaken) {
  start();
  air(0);
  end_receiver_1(SIGKILL);
  pool->add_to(batch, turn, BootClock::now() + run.scenario.start_of(3));
  EXPECT_EQ(batch.slowest_resume, 4);
  await_ready();
}

TEST_F(ReceiverPoolTest, AStoppedReceiverIsPausedIsLeftAloneAndResumes) {
  start();
  const pid_t pid = receivers().at(1);
  std::vector<int> own_kilobytes;
  for (const std::uint32_t segments : {1, 5, 500}) {
    stop_receiver_1();
    const std::uint32_t first_after = turn.segment + 1 + segments;
    for (const std::uint32_t segment : {turn.segment + 1, first_after - 1}) {
      air(segment);
      expect_outcomes(but_for_receiver_1([](Outcome& one) { one = {.absent = Absence::kPaused}; }));
    }
    kill(pid, SIGCONT);
    pool->check_signals(BootClock::now());
    air(first_after);
    expect_outcomes(run.simulate(first_after));
    own_kilobytes.push_back(std::stoi(status_of(pid, "RssAnon")));
  }
  EXPECT_EQ(receivers().at(1), pid);
  EXPECT_TRUE(kSanitized || own_kilobytes.back() < own_kilobytes.front() + 100);
}

// As when it waits for its memory. The stop stands in for that, and the host is not told of it.
TEST_F(ReceiverPoolTest, AReceiverThatStandsStillWithoutASignalIsPresentBeforeAndAfter) {
  hears_signals = false;
  start();
  air(0);
  expect_outcomes(run.simulate(0));
  stop_receiver_1();
  air(1);
  expect_outcomes(but_for_receiver_1([](Outcome& one) { one = {0, Cause::kMissed}; }));

  std::this_thread::sleep_for(1s);
  kill(receivers().at(1), SIGCONT);
  expect_outcomes(run.simulate(1));
}

TEST_F(ReceiverPoolTest, OneThatADebuggerHoldsIsPausedUntilItLetsGo) {
  hears_signals = false;  // A parent that is also the tracer would hear of it.
  start();
  air(0);
  expect_outcomes(run.simulate(0));
  const pid_t pid = receivers().at(1);
  ASSERT_EQ(ptrace(PTRACE_SEIZE, pid, nullptr, nullptr), 0);
  ASSERT_EQ(ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr), 0);
  ASSERT_TRUE(soon([&] { return status_of(pid, "State") == "t"; }));
  air(1);
  expect_outcomes(but_for_receiver_1([](Outcome& one) {
    one = {0, Cause::kMissed, Absence::kPaused};
  }));

  ASSERT_EQ(ptrace(PTRACE_DETACH, pid, nullptr, nullptr), 0);
  check_holds();
  air(2);
  expect_outcomes(run.simulate(2));
}

TEST_F(ReceiverPoolTest, AReceiverCanWriteItsOwnResultTableAndNoOtherSharedMemory) {
  start();
  const pid_t pid = receivers().at(1);
  std::vector<std::string> shared;
  std::istringstream maps(read_file(proc(pid, "maps")));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:") != std::string::npos) shared.push_back(line);
  }
  const std::string own_offset = fmt::format("rw-s {:08x}", ResultTable::bytes_for(run.settings));
  EXPECT_THAT(shared, testing::UnorderedElementsAre(
                          testing::AllOf(HasSubstr("r--s"), HasSubstr("layercast-ring")),
                          testing::AllOf(HasSubstr(own_offset), HasSubstr("layercast-tables"))));
  for (const auto& descriptor : std::filesystem::directory_iterator(proc(pid, "fd"))) {
    EXPECT_THAT(read_symlink(descriptor).string(), testing::Not(HasSubstr("memfd:")));
  }
}

TEST_F(ReceiverPoolTest, ReceiversOnOneCoreTogetherWeighLessThanTheirHost) {
  const std::vector<int> cpus = own_cpus();
  keep_to({cpus.front()});
  start();
  keep_to(cpus);
  const pid_t pid = receivers().at(1);
  // Five steps is the fewest that leave three receivers lighter than their host.
  const int lowered = std::min(getpriority(PRIO_PROCESS, 0) + 5, 19);
  EXPECT_TRUE(soon([&] { return getpriority(PRIO_PROCESS, pid) == lowered; }));
}

TEST_F(ReceiverPoolTest, AReceiverCountsOneWaveInItsPriorityEvenAfterItRanOutOfTime) {
  hears_signals = false;
  const std::vector<int> cpus = own_cpus();
  keep_to({cpus.front()});
  start(1'000'000);  // So many hosts need waves, whatever the margin.
  keep_to(cpus);
  const pid_t pid = receivers().at(1);
  const int lowered = std::min(getpriority(PRIO_PROCESS, 0) + 1, 19);
  ASSERT_TRUE(soon([&] { return getpriority(PRIO_PROCESS, pid) == lowered; }));
  air_after_every_wave(0);
  expect_outcomes(run.simulate(0));

  stop_receiver_1();
  air_after_every_wave(1);
  air_after_every_wave(2);
  kill(pid, SIGCONT);
  expect_outcomes(run.simulate(2));
  EXPECT_EQ(getpriority(PRIO_PROCESS, pid), lowered);
}

TEST_F(ReceiverPoolTest, OverdueWavesPlayNothingWhileTheirLaneIsTaken) {
  run.scenario.segment_ms = 1000;
  run.scenario.deadline_ms = 16000;
  start(1'000'000);
  Descriptor lanes;
  for (const auto& open : std::filesystem::directory_iterator(proc(receivers().at(1), "fd"))) {
    if (read_symlink(open).string().find("layercast-lanes") != std::string::npos)
      lanes = Descriptor(::open(open.path().c_str(), O_RDWR));
  }
  ASSERT_EQ(lockf(lanes.get(), F_TLOCK, 0), 0);
  const pid_t pid = receivers().at(1);
  const auto sleeps = [&] { return std::stoi(status_of(pid, "voluntary_ctxt_switches")); };
  const int before = sleeps();
  air_after_every_wave(0);
  ASSERT_TRUE(soon([&] { return sleeps() > before + 2; }));  // The bell has rung twice.
  expect_outcomes(std::vector(run.scenario.phones(), Outcome{0, Cause::kMissed}));

  lanes = Descriptor();
  expect_outcomes(run.simulate(0));
}

TEST_F(ReceiverPoolTest, TwoHundredReceiversNeedNoMoreThanSixtyFourDescriptors) {
  run.settings.receivers_per_host = run.scenario.groups[0].phones = 200;
  const LowerLimit few_descriptors(RLIMIT_NOFILE, 64);
  start();
  air(0);
  expect_outcomes(run.simulate(0));

  EXPECT_TRUE(soon([&] { return pool->dismiss(); }));
  EXPECT_EQ(read_file("/proc/thread-self/children"), "");
}

TEST_F(ReceiverPoolTest, AReceiverThatTheMachineRefusesIsAnObstacleUntilItStarts) {
  if (kSanitized) GTEST_SKIP() << "the sanitizers need descriptors of their own";
  pool.emplace(run.settings, 0);
  {
    const LowerLimit no_descriptors(RLIMIT_NOFILE, 0);
    pool->start_some();
  }
  EXPECT_THAT(pool->obstacle(), HasSubstr("receiver 1 of 3"));
  await_ready();
  EXPECT_EQ(pool->obstacle(), "");
}

TEST_F(ReceiverPoolTest, AReceiverOfOnePhoneKeepsUnderAMegabyteOfItsOwnWhateverItHasDecoded) {
  if (kSanitized) GTEST_SKIP() << "the sanitizers hold far more";
  run.scenario.groups[0] = {.name = "one", .phones = 1};
  run.scenario.packet_bytes = 1000;
  run.scenario.budget = 1010;
  run.scenario.video.sizes = {{1'000'000}};
  start();
  MadeUpSegment all_coded({{1'000'000, 1010, RandomCode{.copies = 0}}}, run.scenario.packet_bytes);
  air(all_coded.plan.segment, all_coded.encode());
  expect_outcomes({{1, Cause::kNone}});
  EXPECT_TRUE(soon([] { return std::stoi(status_of(receivers().at(0), "RssAnon")) < 900; }));
}

TEST_F(ReceiverPoolTest, ReceiversThatDieTogetherAreForkedByOneStarter) {
  run.settings.receivers_per_host = 30;
  start();
  EXPECT_GT(pool->most_to_restart(), 0);
  const auto first = receivers();
  for (const auto& [number, pid] : first) {
    if (number % 3 != 0) kill(pid, SIGKILL);
  }
  ASSERT_TRUE(soon([&] {
    return std::ranges::all_of(first, [](const auto& one) {
      return one.first % 3 == 0 || status_of(one.second, "State") == "Z";
    });
  }));
  pool->check_signals(BootClock::now());
  pool->start_some();
  ASSERT_TRUE(soon([] { return receivers().size() == 30; }));
  await_ready();
  for (const auto& [number, pid] : receivers()) EXPECT_EQ(pid == first.at(number), number % 3 == 0);
  air(0);
  expect_outcomes(run.simulate(0));
}

TEST_F(ReceiverPoolTest, NoReceiverIsLostOrDoubledWheneverItsStarterIsStruck) {
  run.settings.receivers_per_host = 30;
  for (std::uint32_t round = 0; round < 20; ++round) {
    pool.emplace(run.settings, 0, folder / "counts");
    pool->start_some();
    const pid_t starter = std::stoi(read_file("/proc/thread-self/children"));
    std::this_thread::sleep_for(round * 300us);
    kill(starter, round % 2 == 0 ? SIGKILL : SIGSTOP);
    if (round % 3 != 0) {
      await_ready();
      EXPECT_EQ(receivers().size(), 30);
      EXPECT_EQ(std::ranges::count(read_file("/proc/thread-self/children"), ' '), 30);
    }
    pool.reset();
    EXPECT_EQ(read_file("/proc/thread-self/children"), "");
  }
}

TEST_F(ReceiverPoolTest, NoReceiverIsStartedWithoutAPhone) {
  run.settings.receivers_per_host = 40;
  run.settings.hosts = 20;
  start();
  EXPECT_EQ(receivers().size(), 2);
}

// Of this process.
Descriptor open_shared_memory(const std::string& name) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::filesystem::read_symlink(entry).string().starts_with("/memfd:" + name)) {
      return Descriptor(open(entry.path().c_str(), O_RDWR | O_CLOEXEC));
    }
  }
  return Descriptor();
}

// Its own phones have a process each, and it has one guest receiver.
class StandInPoolTest : public ReceiverPoolTest {
 protected:
  static constexpr std::uint32_t kGuestReceiver = 10;

  StandInPoolTest() {
    run.settings.hosts = 3;
    run.settings.receivers_per_host = kGuestReceiver;
    run.settings.stand_ins = true;
  }

  void start_with_guests(std::uint32_t host = 0) {
    start(guest_receivers_for(this_machine().cores), host);
    await_room();
    pool->seat(run.settings.assignment().seats(host), guests, {});
  }

  void await_room() {
    ASSERT_TRUE(tend_until([&] { return pool->most_guests() > 0; }));
  }

  void play(std::uint32_t segment) {
    pool->begin_with(segment);
    air(segment);
    ASSERT_TRUE(tend_until([&] { return pool->reached() > segment; }));
  }

  void seal() {
    batch = {};
    pool->add_to(batch, turn, BootClock::now());
  }

  void strike_the_guest_receiver(int signal) {
    kill(receivers().at(kGuestReceiver), signal);
    ASSERT_TRUE(tend_until([&] { return pool->most_guests() == 0; }));
  }

  void expect_its_own_phones_unharmed() {
    EXPECT_EQ(batch.outcomes, simulated_seats(run, turn.segment));
    EXPECT_TRUE(batch.unplayed_places.empty() && batch.crashed_seats.empty());
    EXPECT_EQ(batch.slowest_resume, 0);
    EXPECT_TRUE(pool->is_ready());
    EXPECT_EQ(pool->obstacle(), "");
  }

  GuestSeats guests = seats_in({{1, {2, 9}}, {2, {0, 3}}, {2, {6, 10}}});
};

TEST_F(StandInPoolTest, WhileAReceiverIsAwayOnlyTheOthersPhonesCanBeLate) {
  start_with_guests();
  stop_receiver_1();
  turn = {0, BootClock::now(), Instant::max()};
  ASSERT_TRUE(tend_until([&] { return pool->review(turn).was_away; }));
  EXPECT_TRUE(pool->review(turn).was_late());
  air(0);
  EXPECT_TRUE(tend_until([&] { return !pool->review(turn).was_late(); }));
  EXPECT_TRUE(pool->review(turn).was_away);
}

TEST_F(StandInPoolTest, GuestsFareAsInASimulationAlsoIfTheyJoinAnOpenSegment) {
  start_with_guests();
  EXPECT_EQ(receivers().size(), 11);
  for (std::uint32_t segment = 0; segment < 8; ++segment) {
    play(segment);
    if (segment == 3) {
      guests.add({1, {0, 10}});
      pool->seat(10, guests, {.first_unpublished = segment + 1});
      ASSERT_TRUE(tend_until([&] { return pool->is_done_with(turn); }));
    }
    seal();
    expect_its_own_phones_unharmed();
    EXPECT_EQ(batch.guests, simulated_guests(run, segment, guests)) << segment;
  }
}

TEST_F(StandInPoolTest, AHostWithNoSeatsPlaysOnlyGuests) {
  start_with_guests(3);
  EXPECT_EQ(receivers().size(), 1);
  play(0);
  seal();
  EXPECT_TRUE(batch.outcomes.empty());
  EXPECT_EQ(batch.guests, simulated_guests(run, 0, guests));
}

TEST_F(StandInPoolTest, AGuestReceiversCrashFailsItsGuestsAlone) {
  start_with_guests();
  play(0);
  strike_the_guest_receiver(SIGABRT);
  seal();
  expect_its_own_phones_unharmed();
  std::vector<Guests> failed =
      as_reported(run.settings.assignment(), guests, std::vector(30, Outcome{0, Cause::kFailed}));
  for (Guests& some : failed) some.crashed_places = some.places;
  EXPECT_EQ(batch.guests, failed);

  await_room();
  play(1);
  seal();
  expect_its_own_phones_unharmed();
  EXPECT_EQ(batch.guests, simulated_guests(run, 1, guests));
}

TEST_F(StandInPoolTest, OneThatIsKilledOrStoppedHasNoGuestsWhateverItDecodedAndHoldsUpNoSeal) {
  start_with_guests();
  for (const int signal : {SIGKILL, SIGSTOP}) {
    await_room();
    play(turn.segment + 1);
    strike_the_guest_receiver(signal);
    pool->seat(10, guests, {.first_unpublished = turn.segment + 1});
    EXPECT_TRUE(pool->is_done_with(turn));
    seal();
    expect_its_own_phones_unharmed();
    EXPECT_TRUE(batch.guests.empty());
  }
}

TEST_F(StandInPoolTest, ASlowHostListsThePlacesThatItLeftToOthers) {
  start_with_guests();
  pool->seat(6, {}, {});
  play(0);
  seal();
  EXPECT_EQ(batch.unplayed_places, RangeSet({6, 10}));
  const std::vector<Outcome> simulated = simulated_seats(run, 0);
  for (std::uint32_t seat = 0; seat < 10; ++seat) {
    EXPECT_EQ(batch.outcomes[seat],
              HandoverOrder(10).place_of(seat) < 6 ? simulated[seat] : Outcome{});
  }
}

TEST_F(StandInPoolTest, ARunWithoutStandInsHasNoGuestReceiverAndListsNoPlace) {
  run.settings.stand_ins = false;
  start();
  EXPECT_EQ(receivers().size(), 10);
  EXPECT_EQ(pool->most_guests(), 0);
  EXPECT_FALSE(pool->ring().seating().exists());
  turn = {0, BootClock::now(), Instant::max()};
  seal();
  EXPECT_TRUE(batch.unplayed_places.empty());
}

TEST_F(StandInPoolTest, AGuestWhoseResultNoPhoneCanHaveHasCrashed) {
  start_with_guests();
  const Mapping memory(open_shared_memory("layercast-guest-tables"), Mapping::Access::kReadWrite);
  ResultTable table(memory.bytes(), run.scenario, pool->most_guests());
  table.set_result(0, 0, {{3, Cause::kNone}});
  table.set_result(0, 1, {{1, Cause::kFeed}});

  turn = {0, BootClock::now(), Instant::max()};
  seal();
  const Guests crashed{1, RangeSet({2, 4}), std::vector(2, Outcome{0, Cause::kFailed}),
                       RangeSet({2, 4})};
  EXPECT_EQ(batch.guests, std::vector(1, crashed));
}

// The test writes the tables, as receivers that are stuck in a cohort would have left them.
TEST_F(StandInPoolTest, APhoneThatWasBegunAndHasNoResultIsLateAndNotUnplayed) {
  start_with_guests();
  const Mapping own(open_shared_memory("layercast-tables"), Mapping::Access::kReadWrite);
  const std::size_t size = ResultTable::bytes_for(run.settings);
  ResultTable(own.bytes().subspan(4 * size, size), run.settings).set_begun(0, 0);
  const Mapping others(open_shared_memory("layercast-guest-tables"), Mapping::Access::kReadWrite);
  ResultTable guests_table(others.bytes(), run.scenario, pool->most_guests());
  guests_table.set_begun(0, 1);
  guests_table.set_result(0, 2, {{1, Cause::kLoss}});

  turn = {0, BootClock::now(), Instant::max()};
  seal();
  RangeSet unplayed({0, 10});
  unplayed.remove(Range::only(HandoverOrder(10).place_of(4)));
  EXPECT_EQ(batch.unplayed_places, unplayed);
  EXPECT_EQ(batch.guests, (std::vector<Guests>{{1, RangeSet({3, 5}), {{}, {1, Cause::kLoss}}}}));

  pool->doubt_misses_if_paused(batch, turn.begins, BootClock::now(), /*host_paused=*/true);
  EXPECT_EQ(batch.guests, (std::vector<Guests>{{1, RangeSet({4, 5}), {{1, Cause::kLoss}}}}));
}

}  // namespace
}  // namespace layercast
