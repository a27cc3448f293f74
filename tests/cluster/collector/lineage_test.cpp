#include "cluster/collector/lineage.h"

#include <gtest/gtest.h>

#include "cluster/collector/progress_record.h"
#include "support/temporary_directory.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

// It died in segment 6 of 20.
const Predecessor kDead{{{.run = 1, .id = 5, .run_segments = 20}, 6}};

TEST(Lineage, AProcessThatCannotBeginLeavesOneMarkAndStillChainsToItsPredecessor) {
  Lineage lineage(0, kDead);
  const std::optional<Incarnation> mark = lineage.mark();
  ASSERT_TRUE(mark);
  EXPECT_EQ(mark->previous->id, 5);
  EXPECT_EQ(lineage.mark(), std::nullopt);
  EXPECT_EQ(lineage.enrol(1, 20, 2), std::nullopt);
  const Incarnation record = lineage.begin(1, 9, 7);
  EXPECT_EQ(record.id, mark->mark->of);
  EXPECT_EQ(record.previous, (Incarnation::Previous{5, 7}));
}

TEST(Lineage, AMarkThatIsUpheldDoesNotNameTheIncarnationThatThenBegins) {
  Lineage lineage(0, kDead);
  const Incarnation mark = lineage.mark().value();
  lineage.enrol(1, 20, 2);
  lineage.uphold_mark();
  EXPECT_NE(lineage.begin(1, 20, 0).id, mark.mark.value().of);
}

TEST(Lineage, ItPassesOnOnlyTheLatestStretchOfSegmentsThatCameWhole) {
  Lineage first(0, std::nullopt);
  first.begin(1, 0, 0);
  for (const Range fed : {Range{0, 2}, {3, 5}, {4, 7}, {7, 7}}) first.note_fed(fed);
  Lineage second(0, Predecessor{*first.progress()});
  EXPECT_EQ(second.begin(1, 9, 0).previous->fed, (Range{3, 7}));
}

TEST(Lineage, ItPassesOnWhatWasOwedAndNeverSealedUnlessTheDiskIsBehind) {
  Lineage first(0, std::nullopt);
  const auto unsealed = [&](std::uint32_t by_its_parents) {
    return Lineage(0, Predecessor{*first.progress()})
        .begin(1, 9, by_its_parents)
        .previous->unsealed;
  };
  first.begin(1, 0, 0);
  first.note_sealed(0);
  first.owe_batches_before(2);
  first.owe_batches_before(4);
  first.note_sealed(1);
  EXPECT_EQ(unsealed(4), (Range{2, 4}));
  EXPECT_TRUE(unsealed(5).empty());
  first.note_sealed(3);
  EXPECT_TRUE(unsealed(4).empty());
}

TEST(Lineage, ItPassesOnTheOriginOnlyAfterAFailureInTheSameRunAndBoot) {
  const Instant origin(std::chrono::seconds(40));
  Lineage first(0, std::nullopt);
  first.enrol(1, 20, 2);
  first.begin(1, 0, 0);
  first.note_origin(origin + std::chrono::seconds(4), 7);
  first.note_origin(origin, 7);
  const auto passed_on = [&](Death death, RunId run, std::uint64_t boot) {
    Lineage second(0, Predecessor{*first.progress(), death});
    second.enrol(run, 20, 2);
    return second.origin_before_a_failure(boot);
  };
  EXPECT_EQ(passed_on(Death::kFailed, 1, 7), origin);
  EXPECT_EQ(passed_on(Death::kInDoubt, 1, 7), origin);
  EXPECT_EQ(passed_on(Death::kKilled, 1, 7), std::nullopt);
  EXPECT_EQ(passed_on(Death::kFailed, 2, 7), std::nullopt);
  EXPECT_EQ(passed_on(Death::kFailed, 1, 8), std::nullopt);
}

TEST(Lineage, ALaterRunClosesAnUnfinishedOneButNotAfterAMark) {
  const std::optional<Incarnation> closing = Lineage(0, kDead).enrol(2, 50, 2);
  ASSERT_TRUE(closing);
  EXPECT_EQ(closing->run, 1);
  EXPECT_EQ(closing->first_segment, 20);
  EXPECT_EQ(closing->previous, (Incarnation::Previous{5, 6}));

  Lineage marked(0, kDead);
  marked.mark();
  EXPECT_EQ(marked.enrol(2, 50, 2), std::nullopt);
}

TEST(Lineage, AnEarlierRunNeitherClosesAnUnfinishedOneNorBreaksItsChain) {
  Predecessor dead = kDead;
  dead.progress.incarnation.serial = 40;
  Lineage lineage(0, dead);
  const std::optional<Incarnation> mark = lineage.mark();
  Lineage unmarked(0, dead);
  for (Lineage* one : {&lineage, &unmarked}) {
    EXPECT_EQ(one->enrol(2, 50, 2, 39), std::nullopt);
    EXPECT_EQ(one->begin(2, 50, 0).previous, std::nullopt);
  }

  EXPECT_EQ(lineage.enrol(1, 20, 2, 40), std::nullopt);
  const Incarnation record = lineage.begin(1, 9, 0);
  EXPECT_EQ(record.previous, (Incarnation::Previous{5, 6}));
  EXPECT_EQ(record.id, mark.value().mark.value().of);
  EXPECT_EQ(record.serial, 40);
  EXPECT_EQ(unmarked.enrol(3, 50, 2, 41), std::nullopt) << "it was not down meanwhile";
}

TEST(Lineage, NorDoesADeathInThatEarlierRun) {
  Predecessor dead = kDead;
  dead.progress.incarnation.serial = 40;
  const Predecessor stray{{{.run = 2, .id = 6, .run_segments = 50, .serial = 39}, 30}};
  for (const auto& found : std::vector<std::optional<Predecessor>>{std::nullopt, dead, stray}) {
    for (const bool strays_too : {false, true}) {
      Lineage lineage(0, found, dead);
      EXPECT_FALSE(lineage.is_astray());
      if (strays_too) lineage.enrol(2, 50, 2, 39);
      EXPECT_EQ(lineage.is_astray(), strays_too);
      lineage.enrol(1, 20, 2, 40);
      EXPECT_EQ(lineage.begin(1, 9, 0).previous,
                (Incarnation::Previous{.id = 5, .next_segment = 6, .had_stray_successor = true}));
    }
  }
}

TEST(Lineage, AHostThatDiesBeforeAirTimeCanBeNamed) {
  Lineage first(0, std::nullopt);
  first.enrol(1, 20, 2);
  Lineage second(0, Predecessor{*first.progress()});
  second.enrol(1, 20, 2);
  EXPECT_EQ(second.unfinished(), first.progress()->incarnation);
  EXPECT_EQ(second.begin(1, 4, 0).previous,
            (Incarnation::Previous{first.progress()->incarnation.id, 0}));
  EXPECT_EQ(first.begin(1, 4, 0).previous, std::nullopt) << "its disk may have been wiped";
}

TEST(Lineage, AMarkFromBeforeAirTimeDoesNotNameTheIncarnationThatThenBegins) {
  Lineage lineage(0, std::nullopt);
  lineage.enrol(1, 20, 2);
  const Incarnation mark = lineage.mark().value();
  EXPECT_NE(lineage.begin(1, 0, 0).id, mark.previous.value().id);
}

TEST(Lineage, TheNextRunClosesAnEnrolmentThatWasRetired) {
  Lineage lineage(0, std::nullopt);
  lineage.enrol(1, 20, 2);
  lineage.retire();
  const Incarnation enrolment = lineage.unfinished().value();
  EXPECT_EQ(lineage.enrol(2, 50, 2).value().previous, (Incarnation::Previous{enrolment.id, 0}));
  EXPECT_EQ(lineage.begin(2, 0, 0).previous, std::nullopt);
}

TEST(Lineage, ARunOfAnEarlierReleaseIsLeftAlone) {
  Lineage lineage(0, Predecessor{{{.run = 1, .id = 5}, 6}, Death::kKilled, true});
  EXPECT_EQ(lineage.unfinished(), std::nullopt);
  EXPECT_EQ(lineage.mark(), std::nullopt);
  EXPECT_EQ(lineage.enrol(2, 50, 2), std::nullopt);
}

TEST(ProgressRecord, TellsHowItsProcessEnded) {
  const TemporaryDirectory folder;
  const auto death = [&] { return read_progress(folder / "progress", folder / "counts")->death; };
  write_file(folder / "counts", "oom_kill 4\n");
  Loop loop;
  const Subscription look_again = loop.every(std::chrono::milliseconds(10), [] {});
  ProgressRecord record(loop, folder / "progress", folder / "counts");
  record.write(kDead.progress);
  ASSERT_TRUE(
      loop.run_until([&] { return read_progress(folder / "progress").has_value(); }, kPatience));
  EXPECT_EQ(death(), Death::kKilled);
  write_file(folder / "counts", "oom_kill 5\n");
  EXPECT_EQ(death(), Death::kInDoubt);
  record.note_failure();
  EXPECT_EQ(death(), Death::kFailed);
}

TEST(ProgressRecord, KeepsWhatWasNeverSealedAndTheOrigin) {
  const TemporaryDirectory folder;
  Loop loop;
  const Subscription look_again = loop.every(std::chrono::milliseconds(10), [] {});
  ProgressRecord record(loop, folder / "progress");
  IncarnationProgress progress = kDead.progress;
  progress.unsealed = {4, 6};
  progress.origin = Instant(std::chrono::seconds(40));
  progress.boot = 7;
  record.write(progress);
  ASSERT_TRUE(
      loop.run_until([&] { return read_progress(folder / "progress").has_value(); }, kPatience));
  EXPECT_EQ(read_progress(folder / "progress")->progress, progress);
}

TEST(ProgressRecord, ASuccessorKeepsTheDoubtOfMemoryBeyondTheKernelsCount) {
  const TemporaryDirectory folder;
  const Path file = folder / "progress";
  write_file(folder / "counts", "oom_kill 0\n");
  write_file(folder / "after-reboot", "oom_kill 0\n");
  Loop loop;
  const Subscription look_again = loop.every(std::chrono::milliseconds(10), [] {});
  ProgressRecord first(loop, file, folder / "counts");
  first.write(kDead.progress);
  ASSERT_TRUE(loop.run_until([&] { return read_progress(file).has_value(); }, kPatience));

  write_file(folder / "counts", "oom_kill 1\n");
  const ProgressRecord second(loop, file, folder / "counts");
  const auto is_in_doubt = [&] {
    const std::optional<Predecessor> found = read_progress(file, folder / "after-reboot");
    return found && found->death == Death::kInDoubt && found->progress == kDead.progress;
  };
  EXPECT_TRUE(loop.run_until(is_in_doubt, kPatience));
}

TEST(ProgressRecord, KnowsACopyOfItselfEvenAfterWritingToIt) {
  const TemporaryDirectory folder;
  const Path file = folder / "progress";
  const Path backup = folder / "backup";
  Loop loop;
  const Subscription look_again = loop.every(std::chrono::milliseconds(10), [] {});
  ProgressRecord first(loop, file);
  first.write(kDead.progress);
  ASSERT_TRUE(loop.run_until([&] { return read_progress(file).has_value(); }, kPatience));
  EXPECT_FALSE(read_progress(file)->is_from_a_copy);

  std::filesystem::copy_file(file, backup);
  last_write_time(backup, last_write_time(file) - std::chrono::seconds(1));
  ProgressRecord second(loop, backup);
  EXPECT_TRUE(Lineage(0, second.found()).begin(1, 9, 0).previous->is_from_a_copy);
  IncarnationProgress later = kDead.progress;
  ++later.next_segment;
  second.write(later);
  const auto still_knows = [&] {
    const std::optional<Predecessor> found = read_progress(backup);
    return found && found->progress == later && found->is_from_a_copy;
  };
  EXPECT_TRUE(loop.run_until(still_knows, kPatience));
}

}  // namespace
}  // namespace layercast
