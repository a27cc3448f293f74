#include "results/outcomes/merge.h"

#include <gmock/gmock.h>

#include "results/evidence/missing_slots.h"
#include "results/outcomes/outcome_reader.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

using testing::ElementsAre;

constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};

// Each test looks at what becomes of host 0's phones.
class MergeTest : public testing::Test {
 protected:
  std::vector<Outcome> merged(std::vector<Batch> batches) const {
    return merge(two_hosts(), 0, std::move(batches), gaps, {}).hosts.front().seats;
  }

  Batch theirs{.host = 1, .outcomes = std::vector(4, kBothLayers)};
  std::vector<Gaps> gaps{2};
};

TEST_F(MergeTest, OverlappingIncarnationsCountOnce) {
  const Batch old{.incarnation = 1, .outcomes = {kPaused, kBothLayers, kBaseOnly, kPaused}};
  const Batch fresh{.incarnation = 2, .outcomes = {kBothLayers, kNoLayer, kBothLayers, kPaused}};
  const auto expected = ElementsAre(kBothLayers, kNoLayer, kBaseOnly, kPaused);
  EXPECT_THAT(merged({old, fresh}), expected);
  EXPECT_THAT(merged({fresh, old}), expected);
}

// V500.
TEST_F(MergeTest, AProcessThatWasFedNothingUndoesNoDecodeExceptInAnEarlierReleasesRun) {
  constexpr Outcome kUnfed{0, Cause::kFeed};
  Batch old{.incarnation = 1, .outcomes = {kBothLayers, kBaseOnly, kNoLayer, kBothLayers}};
  Batch unfed{
      .incarnation = 2, .outcomes = std::vector(4, kUnfed), .missing_slots = RangeSet({0, 10})};
  const HostOutcomes host = merge(two_hosts(), 0, {unfed, theirs, old}, gaps, {}).hosts.front();
  EXPECT_EQ(host.seats, old.outcomes);
  EXPECT_TRUE(host.missing_slots.empty());
  old.format = unfed.format = kFormatOf07;
  EXPECT_EQ(merged({unfed, old}), unfed.outcomes);
}

TEST_F(MergeTest, AHostWithNoBatchGetsWhatItsGapSays) {
  EXPECT_THAT(merged({theirs}), testing::IsEmpty());
  gaps[0] = {.down = RangeSet({0, 1})};
  EXPECT_EQ(merged({theirs}), std::vector(4, Outcome{0, Cause::kMissed, Absence::kDown}));
  gaps[0] = {.failed = RangeSet({0, 1})};
  EXPECT_EQ(merged({theirs}), std::vector(4, Outcome{0, Cause::kFailed}));
}

TEST_F(MergeTest, AHostThatWasDownIsNotAbsentFromWhatWasOffAir) {
  constexpr Outcome kOffAir{0, Cause::kOffAir};
  gaps[0] = {.down = RangeSet({0, 1})};
  EXPECT_EQ(merge(two_hosts(), 0, {theirs}, gaps, {kOffAir}).hosts.front().seats,
            std::vector(4, kOffAir));
}

TEST(ABatchThatStandsForAGap, CountsOnlyIfItsHostHasNoOther) {
  constexpr Outcome kFailed{0, Cause::kFailed};
  StoredRun run;
  std::vector<Batch> batches{run.batch(0, 0), run.batch(0, 1, kPaused), run.batch(0, 2),
                             run.batch(1, 3)};
  batches[2].is_draft = true;
  for (std::uint32_t segment = 0; segment < 4; ++segment) {
    Batch& gap = batches.emplace_back(run.batch(0, segment, kFailed));
    gap.incarnation = 2;
    gap.stands_for_a_gap = true;
    gap.slowest_resume = 3;
  }
  run.store(batches);

  OutcomeReader reader(run.directory());
  std::uint32_t segment = 0;
  for (const Outcome expected : {kBothLayers, kPaused, kBothLayers, kFailed}) {
    const HostOutcomes host = reader.read(segment++).hosts[0];
    EXPECT_EQ(host.seats, std::vector(4, expected));
    EXPECT_EQ(host.slowest_resume, 3);
  }
}

}  // namespace
}  // namespace layercast
