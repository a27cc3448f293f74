// No part of a run's reports makes `kept` of another verdict.
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "results/verdict/verdict.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

constexpr RunId kRun = 42;
constexpr std::uint32_t kSegments = 16;
constexpr std::uint32_t kTower = kFirstTowerWriter;

// Host 1 is away for a while, and host 0 has its phones. Only the tower can tell that it hung.
class Restart {
 public:
  Restart(Range away, bool has_hung) {
    const Scenario& scenario = run_.directory().settings().scenario;
    for (Batch& batch : run_.flawless_batches()) {
      const bool is_away = RangeSet(away).contains(batch.segment);
      if (batch.host == 1 && is_away) continue;
      if (batch.host == 1 && batch.segment >= away.end) batch.incarnation = 2;
      if (is_away) batch.guests = {{1, RangeSet({0, 4}), std::vector(4, kBothLayers)}};
      of_hosts_.push_back(seal(batch));
    }
    const auto begin = static_cast<std::uint32_t>(away.begin);
    const auto end = static_cast<std::uint32_t>(away.end);
    of_hosts_.push_back(seal(Incarnation{.run = kRun, .host = 1, .id = 1}));
    of_hosts_.push_back(seal(Incarnation{kRun, 1, 2, end, Incarnation::Previous{1, begin}}));

    const Holdup hang{1, scenario.start_of(begin), scenario.start_of(end)};
    const Incarnation mark{.run = kRun, .host = kTower, .id = 9, .mark = {{.holdup = hang}}};
    for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
      of_the_tower_.push_back(seal(SendRecord{kRun, kTower, 1, segment, RangeSet({0, 10})}));
      if (has_hung && segment == end) of_the_tower_.push_back(seal(mark));
    }
  }

  std::size_t reports_of_the_tower() const { return of_the_tower_.size(); }
  RunDirectory& directory() { return run_.directory(); }

  // The second tower. It has no record of that time, and then starts again.
  void add_a_tower_that_was_down(Range down) {
    const auto begin = static_cast<std::uint32_t>(down.begin);
    const auto end = static_cast<std::uint32_t>(down.end);
    std::vector<Report> reports;
    reports.push_back(seal(Incarnation{.run = kRun, .host = kTower + 1, .id = 1}));
    reports.push_back(seal(Incarnation{kRun, kTower + 1, 2, end, Incarnation::Previous{1, begin}}));
    for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
      if (RangeSet(down).contains(segment)) continue;
      const IncarnationId id = segment < begin ? 1 : 2;
      reports.push_back(seal(SendRecord{kRun, kTower + 1, id, segment, RangeSet({0, 10})}));
    }
    run_.store(reports);
  }

  // With all that the hosts have said, and the tower's first reports.
  Ruling with(std::size_t count) {
    std::vector<Report> reports = of_hosts_;
    std::ranges::copy(std::span(of_the_tower_).first(count), std::back_inserter(reports));
    run_.store(reports);
    return compute_verdict(run_.directory()).ruling;
  }

 private:
  static RunSettings settings() {
    RunSettings settings = two_hosts(8, kSegments);
    settings.stand_ins = true;
    return settings;
  }

  StoredRun run_{settings()};
  std::vector<Report> of_hosts_;
  std::vector<Report> of_the_tower_;
};

// Q308.
TEST(PartialEvidence, AHangIsNeverKeptWhereverTheTowersReportsStop) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Random random(Stream::kPlayingOrder, {seed});
    const std::uint32_t begin = 1 + random.below(8);
    Restart run({begin, begin + 3 + random.below(4)}, /*has_hung=*/true);
    for (std::size_t count = 0; count < run.reports_of_the_tower(); ++count) {
      ASSERT_NE(run.with(count), Ruling::kKept) << seed << ", " << count;
    }
    EXPECT_EQ(run.with(run.reports_of_the_tower()), Ruling::kBroken);
  }
}

TEST(PartialEvidence, ATowerThatOutlastedAHostsTimeAwayIsWitnessEnough) {
  EXPECT_EQ(Restart({2, 6}, /*has_hung=*/false).with(10), Ruling::kKept);
}

// N401.
TEST(PartialEvidence, ATowerIsNoWitnessOfATimeInWhichItWasDown) {
  for (const Range down : {Range{1, 10}, Range{4, 10}, Range{1, kSegments}}) {
    Restart run({3, 9}, /*has_hung=*/true);
    run.add_a_tower_that_was_down(down);
    for (std::size_t count = 0; count < run.reports_of_the_tower(); ++count) {
      ASSERT_NE(run.with(count), Ruling::kKept) << down.end << ", " << count;
    }
    EXPECT_EQ(run.with(run.reports_of_the_tower()), Ruling::kBroken);
  }
}

TEST(PartialEvidence, BesideADeadTowerTheOtherMayBeDownAtAnotherTime) {
  Restart run({2, 6}, /*has_hung=*/false);
  run.add_a_tower_that_was_down({11, 13});
  EXPECT_EQ(run.with(0), Ruling::kKept);
}

// Q308. A fetch takes the reports in no order.
TEST(PartialEvidence, ADirectoryIsIncompleteUntilItsCopyHasEnded) {
  Restart run({2, 6}, /*has_hung=*/false);
  run.directory().begin_copy();
  EXPECT_EQ(run.with(kSegments), Ruling::kIncomplete);
  run.directory().end_copy();
  EXPECT_EQ(run.with(kSegments), Ruling::kKept);
}

}  // namespace
}  // namespace layercast
