#include "results/outcomes/precedence.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>

#include "core/base/random.h"
#include "results/evidence/host_clocks.h"
#include "results/outcomes/merge.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

constexpr std::uint32_t kSeats = 4;
constexpr std::uint32_t kSeeds = 3000;

// What befell one phone under one process. The batch only shows it.
enum class Story { kDecoded, kLate, kCrashed, kUnfed, kInDoubt, kAbsent, kCount };

struct Process {
  Batch batch;
  std::array<Story, kSeats> stories{};
};

// `truth` is what each phone gets with the whole block, and with time enough.
Process draw_process(Random& random, IncarnationId id, std::span<const Outcome> truth) {
  Process process{{.incarnation = id}};
  Batch& batch = process.batch;
  const bool lacks_slots = random.below(3) == 0;
  if (lacks_slots) batch.missing_slots.add({0, 1 + random.below(10)});
  for (std::uint32_t seat = 0; seat < kSeats; ++seat) {
    auto story = static_cast<Story>(random.below(static_cast<std::uint32_t>(Story::kCount)));
    if (story == Story::kUnfed && !lacks_slots) story = Story::kDecoded;
    const auto lower =
        static_cast<std::uint8_t>(random.below(std::max<std::uint32_t>(truth[seat].layer, 1)));
    const std::array<Outcome, static_cast<std::size_t>(Story::kCount)> shown{
        truth[seat],
        {lower, Cause::kMissed},
        {0, Cause::kFailed},
        {lower, random.below(2) == 0 ? Cause::kFeed : Cause::kOffAir},
        {lower, Cause::kInDoubt},
        {lower, Cause::kMissed, random.below(2) == 0 ? Absence::kDown : Absence::kPaused}};
    batch.outcomes.push_back(shown.at(static_cast<std::size_t>(story)));
    if (story == Story::kCrashed) batch.crashed_seats.add(Range::only(seat));
    if (story == Story::kInDoubt) batch.doubt = Doubt::kMemory;
    // Without the whole block, neither was a fair try.
    const bool is_spent = story == Story::kLate || story == Story::kCrashed;
    process.stories.at(seat) = is_spent && lacks_slots ? Story::kUnfed : story;
  }
  return process;
}

// One to four processes of host 0 have reported one segment.
struct Overlap {
  explicit Overlap(std::uint64_t seed) : random(Stream::kPlayingOrder, {seed}) {
    constexpr std::array kRadio{kBothLayers, kBaseOnly, kNoLayer, Outcome{1, Cause::kFailed}};
    for (Outcome& outcome : truth) outcome = kRadio.at(random.below(kRadio.size()));
    for (IncarnationId id = 1 + random.below(4); id > 0; --id) {
      processes.push_back(draw_process(random, id, truth));
    }
  }

  HostOutcomes counted() const {
    std::vector<Batch> batches;
    for (const Process& process : processes) batches.push_back(process.batch);
    return merge(two_hosts(), 0, batches, std::vector<Gaps>(2), {}).hosts.front();
  }

  bool any(std::uint32_t seat, std::initializer_list<Story> stories) const {
    return std::ranges::any_of(processes, [&](const Process& process) {
      return std::ranges::count(stories, process.stories.at(seat)) > 0;
    });
  }

  Random random;
  std::array<Outcome, kSeats> truth;
  std::vector<Process> processes;
};

// Calls `check(overlap, seat, counted outcome)`, which says whether it applied.
void for_many_overlaps(const auto& check) {
  std::uint32_t applied = 0;
  for (std::uint64_t seed = 0; seed < kSeeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const Overlap overlap(seed);
    const std::vector<Outcome> counted = overlap.counted().seats;
    for (std::uint32_t seat = 0; seat < kSeats; ++seat) {
      applied += check(overlap, seat, counted.at(seat)) ? 1 : 0;
    }
  }
  EXPECT_GT(applied, kSeeds / 10);
}

TEST(Precedence, TheSameReportsGiveTheSameOutcomesInAnyOrderAndIfRepeated) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Overlap overlap(seed);
    const HostOutcomes first = overlap.counted();
    std::vector<Process>& processes = overlap.processes;
    if (processes.size() > 1) processes.push_back(Process(processes.front()));
    for (std::size_t left = processes.size(); left > 1; --left) {
      std::swap(processes[left - 1], processes[overlap.random.below(left)]);
    }
    const HostOutcomes second = overlap.counted();
    ASSERT_EQ(first.seats, second.seats) << seed;
    ASSERT_EQ(first.missing_slots, second.missing_slots) << seed;
    ASSERT_EQ(first.crashed_seats, second.crashed_seats) << seed;
    ASSERT_EQ(first.doubt, second.doubt) << seed;
  }
}

TEST(Precedence, TheOutcomeIsOneThatWasReported) {
  for_many_overlaps([](const Overlap& overlap, std::uint32_t seat, Outcome counted) {
    EXPECT_TRUE(std::ranges::any_of(overlap.processes, [&](const Process& process) {
      return process.batch.outcomes[seat] == counted;
    }));
    return true;
  });
}

TEST(Precedence, NothingImprovesOnATryThatWasLateOrCrashed) {
  for_many_overlaps([](const Overlap& overlap, std::uint32_t seat, Outcome counted) {
    if (!overlap.any(seat, {Story::kLate, Story::kCrashed})) return false;
    EXPECT_EQ(counted.absent, Absence::kPresent);
    EXPECT_THAT(counted.cause, testing::AnyOf(Cause::kMissed, Cause::kFailed));
    for (const Process& process : overlap.processes) {
      const Story story = process.stories.at(seat);
      if (story != Story::kLate && story != Story::kCrashed) continue;
      EXPECT_LE(counted.layer, process.batch.outcomes[seat].layer);
    }
    return true;
  });
}

TEST(Precedence, NothingElseUndoesATimelyDecodeOfTheWholeBlock) {
  for_many_overlaps([](const Overlap& overlap, std::uint32_t seat, Outcome counted) {
    const bool was_decoded = std::ranges::any_of(overlap.processes, [&](const Process& process) {
      return process.stories.at(seat) == Story::kDecoded && process.batch.missing_slots.empty();
    });
    if (!was_decoded || overlap.any(seat, {Story::kLate, Story::kCrashed})) return false;
    EXPECT_EQ(counted, overlap.truth.at(seat));
    return true;
  });
}

TEST(Precedence, NoReportOfAPresentPhoneBecomesAnAbsence) {
  for_many_overlaps([](const Overlap& overlap, std::uint32_t seat, Outcome counted) {
    const bool was_present = overlap.any(
        seat, {Story::kDecoded, Story::kLate, Story::kCrashed, Story::kUnfed, Story::kInDoubt});
    EXPECT_EQ(counted.absent == Absence::kPresent, was_present);
    return was_present;
  });
}

TEST(Precedence, NoSureMissBecomesADoubtAndADoubtKeepsItsReason) {
  for_many_overlaps([](const Overlap& overlap, std::uint32_t seat, Outcome counted) {
    if (counted.cause != Cause::kInDoubt) return false;
    EXPECT_FALSE(
        overlap.any(seat, {Story::kDecoded, Story::kLate, Story::kCrashed, Story::kUnfed}));
    EXPECT_EQ(overlap.counted().doubt, Doubt::kMemory);
    return true;
  });
}

// V481 and V501. Host 0's first two phones want both layers, and the others the base.
TEST(Precedence, AnUnconfirmedDecodeUndoesNoConfirmedOneAndIsNotExcusedIfItFellShort) {
  constexpr Outcome kInDoubt{0, Cause::kInDoubt};
  constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};
  constexpr Outcome kPausedLater{2, Cause::kNone, Absence::kPaused};
  const RunSettings settings = two_hosts();
  Batch stale{.incarnation = 2,
              .outcomes = {kBothLayers, kBaseOnly, kBothLayers, kBothLayers},
              .unconfirmed = Batch::Unconfirmed()};
  HostClocks(settings, {}, {}).demand_confirmation(stale, false);
  const Batch sure{.incarnation = 1,
                   .outcomes = {kPausedLater, kPausedLater, kBothLayers, kPaused}};
  EXPECT_THAT(merge(settings, 0, {stale, sure}, std::vector<Gaps>(2), {}).hosts.front().seats,
              testing::ElementsAre(kPausedLater, kInDoubt, kBothLayers, kInDoubt));
}

// Z100.
TEST(Precedence, APauseThatBecomesACrashsGapUndoesNoDecode) {
  const RunSettings settings = two_hosts();
  Batch ahead{.incarnation = 1,
              .outcomes = std::vector(kSeats, Outcome{0, Cause::kMissed, Absence::kPaused})};
  const std::vector records{
      Incarnation{.mark = Incarnation::Mark{.of = 1, .sealed_ahead = {0, 1}}}};
  HostClocks(settings, {}, records).note_freeze(ahead);
  ASSERT_EQ(ahead.outcomes.front(), (Outcome{0, Cause::kFailed}));
  const Batch sure{.incarnation = 2, .outcomes = std::vector(kSeats, kBothLayers)};
  EXPECT_EQ(merge(settings, 0, {ahead, sure}, std::vector<Gaps>(2), {}).hosts.front().seats,
            sure.outcomes);
}

}  // namespace
}  // namespace layercast
