#include "results/outcomes/missing_slots.h"

#include <gmock/gmock.h>

#include "support/stored_run.h"

namespace layercast {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr Outcome kUnfed{1, Cause::kFeed};
constexpr Outcome kOffAir{1, Cause::kOffAir};
constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};

// Each test looks at what becomes of the first batch's phones.
class MissingSlots : public testing::Test {
 protected:
  static std::vector<Outcome> attributed(std::vector<Batch> batches, Range sent) {
    attribute_missing_slots(batches, RangeSet(sent));
    return batches.front().outcomes;
  }

  Batch ours{.host = 0, .outcomes = std::vector(4, kUnfed), .missing_slots = RangeSet({4, 10})};
  Batch theirs{.host = 1, .outcomes = std::vector(4, kBothLayers)};
};

TEST_F(MissingSlots, WereLostByTheFeedIfATowerOrAHostVouchesForEach) {
  EXPECT_THAT(attributed({ours}, {0, 10}), Each(kUnfed));
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kUnfed));
  theirs.missing_slots = RangeSet({0, 7});
  EXPECT_THAT(attributed({ours, theirs}, {0, 7}), Each(kUnfed));
}

TEST_F(MissingSlots, WereOffAirAndNoAbsenceIfNobodyVouchesForOne) {
  ours.cut_off = ours.alone = true;
  ours.outcomes[0] = kBaseOnly;
  theirs.missing_slots = RangeSet({9, 10});
  EXPECT_THAT(attributed({ours, theirs}, {0, 9}),
              ElementsAre(kBaseOnly, kOffAir, kOffAir, kOffAir));
}

TEST_F(MissingSlots, WereOffAirIfTheTowersCameBackJustInTimeForAnotherHost) {
  theirs.lagged = true;
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kOffAir));
}

TEST_F(MissingSlots, ButAHostThatWasCutOffAnywayIsAbsent) {
  theirs.lagged = ours.cut_off = ours.alone = true;
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(Outcome{1, Cause::kFeed, Absence::kCutOff}));
}

TEST_F(MissingSlots, MakeEveryPhoneOfACutHostAbsentWithNoOtherHostToTell) {
  ours.cut_off = ours.alone = true;
  ours.outcomes = {kBothLayers, kUnfed, kNoLayer, kPaused};
  EXPECT_THAT(attributed({ours}, {0, 10}),
              ElementsAre(Outcome{2, Cause::kNone, Absence::kCutOff},
                          Outcome{1, Cause::kFeed, Absence::kCutOff},
                          Outcome{0, Cause::kLoss, Absence::kCutOff}, kPaused));
}

TEST_F(MissingSlots, AreNoAbsenceIfTheHostsHeardEachOtherAndNoneHadThem) {
  ours.cut_off = theirs.cut_off = true;
  theirs.missing_slots = RangeSet({9, 10});
  EXPECT_THAT(attributed({ours}, {0, 10}), Each(kUnfed));
  EXPECT_THAT(attributed({ours, theirs}, {0, 10}), Each(kUnfed));
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kOffAir));
}

TEST_F(MissingSlots, NorIfTheTowersLinkCameBackJustInTimeForAnotherHost) {
  ours.cut_off = theirs.lagged = true;
  EXPECT_THAT(attributed({ours, theirs}, {0, 10}), Each(kUnfed));
}

TEST_F(MissingSlots, MakeARackAbsentIfAHostOutsideItHadThem) {
  ours.cut_off = true;
  Batch neighbour = ours;
  neighbour.host = 2;
  EXPECT_THAT(attributed({ours, theirs, neighbour}, {}),
              Each(Outcome{1, Cause::kFeed, Absence::kCutOff}));
}

TEST_F(MissingSlots, AreNeededForACutToCount) {
  theirs.cut_off = theirs.alone = true;
  EXPECT_THAT(attributed({theirs, ours}, {0, 10}), Each(kBothLayers));
}

}  // namespace
}  // namespace layercast
