// A host's own receiver and its two guest receivers, with the test as that host. Their clock moves
// only as the test says.
#include "cluster/receiver/guest_receiver.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <functional>

#include "cluster/receiver/receiver.h"
#include "cluster/receiver/timetable.h"
#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr std::uint32_t kSeats = 200;
constexpr std::uint32_t kGuestReceivers = 2;

// The host has the even phones.
struct TwoHosts : SmallRun {
  TwoHosts() : SmallRun(2 * kSeats) {
    settings.hosts = 2;
    settings.stand_ins = true;
    scenario.segment_ms = 1000;
    scenario.deadline_ms = 2000;
  }
};

class GuestReceiverTest : public testing::Test {
 protected:
  GuestReceiverTest() {
    for (std::uint32_t row = 0; row < shape.seating.rows; ++row)
      seating.set_own_places(row, kSeats);
    for (int i = 0; i < 2; ++i) homes.emplace_back(memory.emplace_back(kTableBytes), run.settings);
    home.emplace(run.settings, PhoneShare{run.settings.assignment()},
                 rings.emplace_back(ring_memory), homes[0], 1, nullptr, clocks());
    for (std::uint32_t i = 0; i < kGuestReceivers; ++i) {
      tables.emplace_back(memory.emplace_back(kTableBytes), run.scenario, shape.seating.columns());
      guests.emplace_back(run.settings, PhoneShare{run.settings.assignment(), 0, 1 + i},
                          rings.emplace_back(ring_memory), tables.back(), homes, clocks());
    }
  }

  Clocks clocks() {
    return {[this] { return now += step(); }, [] { return ThreadUsage{.sleeps = 1}; }};
  }

  void set_time(Duration time, std::uint32_t unsealed = 0) {
    writer.announce({now - time, unsealed});
  }

  void air(std::uint32_t segment, std::uint32_t slots = SmallRun::kBudget) {
    const EncodedSegment block = run.encode(segment);
    for (std::uint32_t slot = 0; slot < slots; ++slot)
      writer.write(segment, slot, block.packet(slot));
    writer.close(segment);
  }

  // The list then has so many of the odd phones.
  void list(std::uint32_t segment, std::uint32_t count) {
    for (std::uint32_t i = 0; i < count; ++i) seating.set_guest_at(segment, i, 2 * i + 1);
    seating.set_guests(segment, count);
    seating.next_edition();
  }

  static std::optional<Duration> play_all_that_is_due(auto& receiver) {
    std::optional<Duration> rest = 0s;
    while (rest == 0s) rest = receiver.work();
    return rest;
  }

  void play_guests() {
    for (GuestReceiver& guest : guests) play_all_that_is_due(guest);
  }

  // Of the guests that were played, in the order of the list.
  std::vector<Outcome> outcomes(std::uint32_t segment) const {
    std::vector<Outcome> found;
    for (std::uint32_t i = 0; i < kSeats; ++i) {
      const auto result = tables[i % kGuestReceivers].result(segment, i / kGuestReceivers);
      if (result) found.push_back(result->outcome);
    }
    return found;
  }

  std::vector<Outcome> simulated(std::uint32_t segment, std::uint32_t count) const {
    const std::vector<Outcome> all = run.simulate(segment);
    std::vector<Outcome> odd;
    for (std::uint32_t i = 0; i < count; ++i) odd.push_back(all[2 * i + 1]);
    return odd;
  }

  std::uint32_t own_begun() const {
    std::uint32_t count = 0;
    for (std::uint32_t seat = 0; seat < kSeats; ++seat)
      count += homes[0].was_begun(0, seat) ? 1 : 0;
    return count;
  }

  static constexpr std::size_t kTableBytes = 1 << 16;
  const TwoHosts run;
  Instant now{100h};
  std::function<Duration()> step = [] { return 0s; };
  const RingShape shape =
      RingShape::of(run.scenario, {}, SeatingShape::of(run.settings, 0, kGuestReceivers));
  AlignedBytes ring_memory = AlignedBytes(shape.bytes());
  RingWriter writer{ring_memory, shape, {}};
  Seating seating = writer.seating();
  std::deque<AlignedBytes> memory;
  std::deque<RingReader> rings;
  std::vector<ResultTable> homes;  // Only the first has a receiver.
  std::deque<ResultTable> tables;
  std::optional<Receiver> home;
  std::deque<GuestReceiver> guests;
};

TEST_F(GuestReceiverTest, GuestsAndTheHostsOwnPhonesFareAsInASimulation) {
  for (std::uint32_t segment = 0; segment < 12; ++segment) {
    const std::uint32_t count = segment * 37 % (kSeats + 1);
    list(segment, count);
    air(segment);
    set_time(run.scenario.start_of(segment + 1), segment);
    play_all_that_is_due(*home);
    play_guests();

    EXPECT_EQ(outcomes(segment), simulated(segment, count)) << segment;
    const std::vector<Outcome> all = run.simulate(segment);
    for (std::uint32_t seat = 0; seat < kSeats; ++seat) {
      ASSERT_EQ(homes[0].result(segment, seat)->outcome, all[std::size_t{2} * seat]);
    }
  }
}

TEST_F(GuestReceiverTest, GuestsThatJoinAnOpenSegmentArePlayedAndTheOthersOnlyOnce) {
  list(0, 50);
  air(0);
  set_time(1s);
  play_guests();
  EXPECT_EQ(tables[0].reached(seating.edition()), 1);
  const Duration first_time = tables[0].result(0, 0)->decode_time;

  list(0, 120);
  EXPECT_EQ(tables[0].reached(seating.edition()), 0) << "it has yet to see the longer list";
  set_time(1500ms);
  ASSERT_EQ(guests[0].work(), 0s);
  list(0, 171);
  play_guests();
  EXPECT_EQ(outcomes(0), simulated(0, 171));
  EXPECT_EQ(tables[0].result(0, 0)->decode_time, first_time);
  EXPECT_EQ(tables[0].reached(seating.edition()), 1);
}

TEST_F(GuestReceiverTest, ABlockThatLacksASlotIsNotPlayed) {
  list(0, 50);
  air(0, SmallRun::kBudget - 1);
  set_time(1s);
  play_guests();
  EXPECT_THAT(outcomes(0), IsEmpty());
  EXPECT_EQ(tables[0].reached(seating.edition()), 1);
}

TEST_F(GuestReceiverTest, ALateBlockHoldsUpNoOtherAndIsStillAwaited) {
  list(0, 50);
  list(1, 50);
  air(1);
  set_time(2s);
  play_guests();
  EXPECT_EQ(outcomes(1), simulated(1, 50));
  EXPECT_EQ(tables[0].reached(seating.edition()), 0);

  air(0);
  play_guests();
  EXPECT_EQ(outcomes(0), simulated(0, 50));
  EXPECT_EQ(tables[0].reached(seating.edition()), 2);
}

TEST_F(GuestReceiverTest, EachWaitsForACoreThatTheHostsOwnReceiversLeave) {
  list(0, 50);
  air(0);
  set_time(1s);
  for (ResultTable& table : homes) table.set_due_at(1s);
  EXPECT_LE(play_all_that_is_due(guests[0]), 2ms);
  play_guests();
  EXPECT_THAT(outcomes(0), IsEmpty());
  EXPECT_EQ(tables[0].reached(seating.edition()), 0);

  homes[1].set_due_at(2s);
  play_guests();
  EXPECT_EQ(outcomes(0).size(), 25);

  play_all_that_is_due(*home);
  play_guests();
  EXPECT_EQ(outcomes(0), simulated(0, 50));
}

TEST_F(GuestReceiverTest, TheyTakeTurnsAtTheOnlyCoreThatIsLeft) {
  list(0, 50);
  air(0);
  homes[1].set_due_at(2s);
  for (Duration time = 1s; time < 1050ms; time += 10ms) {
    set_time(time);
    homes[0].set_due_at(time);
    play_guests();
  }
  EXPECT_EQ(outcomes(0), simulated(0, 50));
}

TEST_F(GuestReceiverTest, NoneWaitsForAReceiverThatIsNotYetDue) {
  list(0, 50);
  air(0);
  set_time(1s);
  for (ResultTable& table : homes) table.set_due_at(1001ms);
  play_guests();
  EXPECT_EQ(outcomes(0), simulated(0, 50));
}

TEST_F(GuestReceiverTest, NoneWaitsLongForAReceiverThatStandsStill) {
  list(0, 50);
  air(0);
  for (ResultTable& table : homes) table.set_due_at(1s);
  set_time(1250ms);
  play_guests();
  EXPECT_EQ(outcomes(0), simulated(0, 50));
}

TEST_F(GuestReceiverTest, ADecodeAfterTheDeadlineNeverCounts) {
  list(0, 50);
  air(0);
  set_time(run.scenario.deadline_of(0) - 100ms);
  // It looks, its cohort starts, and then it stands still for less than the margin.
  step = [left = 3]() mutable { return --left == 0 ? 100ms : 0ms; };
  play_guests();
  EXPECT_EQ(outcomes(0), std::vector(1, Outcome{0, Cause::kMissed}));
}

TEST_F(GuestReceiverTest, OneThatRunsOutOfTimeLeavesTheRestUnbegunAndNoneLate) {
  list(0, kSeats);
  air(0);
  set_time(run.scenario.deadline_of(0) - 100ms);
  step = [] { return 4ms; };
  play_all_that_is_due(guests[0]);
  const std::vector<Outcome> played = outcomes(0);
  EXPECT_THAT(played.size(), testing::AllOf(testing::Gt(0), testing::Lt(kSeats / 2)));
  EXPECT_EQ(std::ranges::count(played, Cause::kMissed, &Outcome::cause), 0);
  EXPECT_EQ(tables[0].reached(seating.edition()), 1);
}

TEST_F(GuestReceiverTest, AListIsNotReadUntilTheOlderSegmentInItsRowIsSealed) {
  const std::uint32_t same_row = shape.seating.rows;
  list(0, 50);
  air(same_row);
  set_time(run.scenario.start_of(same_row + 1));
  EXPECT_LE(play_all_that_is_due(guests[0]), 2ms);
  EXPECT_THAT(outcomes(same_row), IsEmpty());

  set_time(run.scenario.start_of(same_row + 1), 1);
  play_guests();
  EXPECT_EQ(outcomes(same_row), simulated(same_row, 50));
}

TEST_F(GuestReceiverTest, ItSleepsWithNoGuestsAndEndsWithTheRun) {
  air(0);
  set_time(1s);
  EXPECT_EQ(guests[0].work(), 1s);
  set_time(run.scenario.deadline_of(run.scenario.segments - 1));
  EXPECT_EQ(guests[0].work(), std::nullopt);
}

TEST_F(GuestReceiverTest, AHomeLeavesThePlacesThatItHasHandedOverEvenInAnOpenSegment) {
  air(0);
  set_time(1s);
  for (int cohort = 0; cohort < 3; ++cohort) ASSERT_EQ(home->work(), 0s);
  std::vector<bool> was_begun(kSeats);
  for (std::uint32_t seat = 0; seat < kSeats; ++seat) was_begun[seat] = homes[0].was_begun(0, seat);
  seating.set_own_places(0, 80);
  play_all_that_is_due(*home);

  for (std::uint32_t seat = 0; seat < kSeats; ++seat) {
    EXPECT_EQ(homes[0].result(0, seat).has_value(),
              was_begun[seat] || HandoverOrder(kSeats).place_of(seat) < 80);
  }
  EXPECT_LT(own_begun(), 90);
  EXPECT_EQ(homes[0].reached(), 1);
}

TEST_F(GuestReceiverTest, AHomeRepeatsACohortThatWasKeptFromItsCoreEvenAfterHandingItOver) {
  air(0);
  set_time(0s);
  // It looks, its cohort starts, and then it waits for its core for longer than the margin.
  step = [left = 3]() mutable { return --left == 0 ? 2100ms : 0ms; };
  ASSERT_EQ(home->work(), 0s);
  std::uint32_t seat = 0;
  while (!homes[0].was_begun(0, seat)) ++seat;
  ASSERT_EQ(homes[0].result(0, seat).value().outcome.cause, Cause::kMissed);

  seating.set_own_places(0, 0);
  play_all_that_is_due(*home);
  EXPECT_EQ(homes[0].result(0, seat).value().outcome, run.simulate(0)[std::size_t{2} * seat]);
  EXPECT_EQ(own_begun(), 1);
}

TEST_F(GuestReceiverTest, ACohortShowsAsBegunBeforeItsClockStarts) {
  air(0);
  set_time(1s);
  std::vector<std::uint32_t> begun;
  step = [&] {
    begun.push_back(own_begun());
    return 0s;
  };
  ASSERT_EQ(home->work(), 0s);
  EXPECT_EQ(begun.at(0), 0) << "as it looks";
  EXPECT_EQ(begun.at(1), 1) << "as the cohort starts";
}

TEST_F(GuestReceiverTest, APhoneThatAKilledReceiverHadOnlyBegunIsPlayedByTheNext) {
  homes[0].set_begun(0, 7);
  EXPECT_FALSE(homes[0].result(0, 7));
  air(0);
  set_time(1s);
  play_all_that_is_due(*home);
  EXPECT_EQ(homes[0].result(0, 7).value().outcome, run.simulate(0)[14]);
}

TEST(SeatingShape, ARunWithoutStandInsHasNone) {
  const SmallRun run(100);
  const SeatingShape shape = SeatingShape::of(run.settings, 0, 8);
  EXPECT_EQ(shape.bytes(), 0);
  EXPECT_EQ(shape.guest_receivers, 0);
}

TEST(SeatingShape, ItHoldsAllOtherPhonesUnlessNoCoreCouldPlayThem) {
  TwoHosts run;
  EXPECT_EQ(SeatingShape::of(run.settings, 0, 2.5).most_guests, kSeats);
  EXPECT_EQ(SeatingShape::of(run.settings, 0, 2.5).guest_receivers, 3);
  EXPECT_EQ(SeatingShape::of(run.settings, 2, 0.25).most_guests, 2 * kSeats);
  run.scenario.groups[0].phones = 5'000'000;
  EXPECT_NEAR(SeatingShape::of(run.settings, 0, 0.25).most_guests, 50'000, 1);
}

}  // namespace
}  // namespace layercast
