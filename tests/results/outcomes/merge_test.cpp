#include "results/outcomes/merge.h"

#include <gmock/gmock.h>

#include "results/evidence/missing_slots.h"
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

TEST_F(MergeTest, OverlappingIncarnationsCountOncePresentOverAbsentAndThenTheLowerLayer) {
  const Batch old{.incarnation = 1, .outcomes = {kPaused, kBothLayers, kBaseOnly, kPaused}};
  const Batch fresh{.incarnation = 2, .outcomes = {kBothLayers, kNoLayer, kBothLayers, kPaused}};
  const auto expected = ElementsAre(kBothLayers, kNoLayer, kBaseOnly, kPaused);
  EXPECT_THAT(merged({old, fresh}), expected);
  EXPECT_THAT(merged({fresh, old}), expected);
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

}  // namespace
}  // namespace layercast
