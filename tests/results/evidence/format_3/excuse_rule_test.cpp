#include "results/evidence/format_3/excuse_rule.h"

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
class SlotsMissingInFormat3 : public testing::Test {
 protected:
  static std::vector<Outcome> attributed(std::vector<Batch> batches, Range sent,
                                         CollectorSet heard = 0b111) {
    apply_excuse_rule(batches, {RangeSet(sent), heard}, 10);
    return batches.front().outcomes;
  }

  Batch ours{.host = 0,
             .outcomes = std::vector(4, kUnfed),
             .missing_slots = RangeSet({4, 10}),
             .collectors = 0b011};
  Batch theirs{.host = 1, .outcomes = std::vector(4, kBothLayers)};
};

TEST_F(SlotsMissingInFormat3, WereLostByTheFeedIfATowerOrAHostVouchesForEach) {
  EXPECT_THAT(attributed({ours}, {0, 10}), Each(kUnfed));
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kUnfed));
  theirs.missing_slots = RangeSet({0, 7});
  EXPECT_THAT(attributed({ours, theirs}, {0, 7}), Each(kUnfed));
}

TEST_F(SlotsMissingInFormat3, WereOffAirAndNoAbsenceIfNobodyVouchesForOne) {
  ours.excuse = Excuse::kCut;
  ours.outcomes[0] = kBaseOnly;
  theirs.missing_slots = RangeSet({9, 10});
  EXPECT_THAT(attributed({ours, theirs}, {0, 9}),
              ElementsAre(kBaseOnly, kOffAir, kOffAir, kOffAir));
}

TEST_F(SlotsMissingInFormat3, WereOffAirIfTheTowersCameBackJustInTimeForAnotherHost) {
  theirs.lagged = true;
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kOffAir));
}

TEST_F(SlotsMissingInFormat3, ButAHostThatWasCutOffAnywayIsAbsent) {
  theirs.lagged = true;
  ours.excuse = Excuse::kCut;
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(Outcome{1, Cause::kFeed, Absence::kCutOff}));
}

TEST_F(SlotsMissingInFormat3, MakeEveryPhoneOfACutHostAbsentWithNoOtherHostToTell) {
  ours.excuse = Excuse::kCut;
  ours.outcomes = {kBothLayers, kUnfed, kNoLayer, kPaused};
  EXPECT_THAT(attributed({ours}, {0, 10}),
              ElementsAre(Outcome{2, Cause::kNone, Absence::kCutOff},
                          Outcome{1, Cause::kFeed, Absence::kCutOff},
                          Outcome{0, Cause::kLoss, Absence::kCutOff}, kPaused));
}

TEST_F(SlotsMissingInFormat3, AreNoAbsenceIfTheHostsHeardEachOtherAndNoneHadThem) {
  ours.excuse = theirs.excuse = Excuse::kCutWithRelays;
  theirs.missing_slots = RangeSet({9, 10});
  EXPECT_THAT(attributed({ours}, {0, 10}), Each(kUnfed));
  EXPECT_THAT(attributed({ours, theirs}, {0, 10}), Each(kUnfed));
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kOffAir));
}

TEST_F(SlotsMissingInFormat3, NorIfTheTowersLinkCameBackJustInTimeForAnotherHost) {
  ours.excuse = Excuse::kCutWithRelays;
  theirs.lagged = true;
  EXPECT_THAT(attributed({ours, theirs}, {0, 10}), Each(kUnfed));
}

TEST_F(SlotsMissingInFormat3, MakeARackAbsentIfAHostOutsideItHadThem) {
  ours.excuse = Excuse::kCutWithRelays;
  Batch neighbour = ours;
  neighbour.host = 2;
  EXPECT_THAT(attributed({ours, theirs, neighbour}, {}),
              Each(Outcome{1, Cause::kFeed, Absence::kCutOff}));
}

TEST_F(SlotsMissingInFormat3, AreNoAbsenceUnlessATowerHeardACollectorThatTheHostAskedInVain) {
  for (const Excuse cut : {Excuse::kCut, Excuse::kCutWithRelays}) {
    ours.excuse = cut;
    EXPECT_THAT(attributed({ours, theirs}, {0, 10}, 0b100), Each(kUnfed));
    EXPECT_THAT(attributed({ours, theirs}, {0, 10}, 0b110),
                Each(Outcome{1, Cause::kFeed, Absence::kCutOff}));
  }
}

TEST_F(SlotsMissingInFormat3, VoidAnAbsenceThatDoesNotExplainThem) {
  ours.outcomes = {kPaused, {1, Cause::kFeed, Absence::kDown}};
  EXPECT_THAT(attributed({ours, theirs}, {0, 10}), ElementsAre(Outcome{0, Cause::kMissed}, kUnfed));
}

TEST_F(SlotsMissingInFormat3, AreExcusedByALongPauseOnlyIfTheHostWouldHaveHadThem) {
  constexpr Outcome kExcused{1, Cause::kFeed, Absence::kPaused};
  ours.excuse = Excuse::kPause;
  EXPECT_THAT(attributed({ours, theirs}, {}), Each(kExcused));
  EXPECT_THAT(attributed({ours}, {0, 10}), Each(kExcused));
  EXPECT_THAT(attributed({ours}, {0, 9}), Each(kOffAir));
  theirs.missing_slots = RangeSet({9, 10});
  EXPECT_THAT(attributed({ours, theirs}, {0, 10}), Each(kUnfed));
}

TEST_F(SlotsMissingInFormat3, AndSoIsAHostThatWasDown) {
  const auto while_down = [](std::vector<Batch> others, Range sent) {
    return apply_excuse_rule(others, {RangeSet(sent)}, 10);
  };
  EXPECT_EQ(while_down({theirs}, {}), kWhileDown);
  EXPECT_EQ(while_down({}, {0, 10}), kWhileDown);
  EXPECT_EQ(while_down({}, {0, 9}), (Outcome{0, Cause::kOffAir}));
  EXPECT_EQ(while_down({ours}, {0, 10}), (Outcome{0, Cause::kFeed}));
}

TEST_F(SlotsMissingInFormat3, AreNeededForACutToCount) {
  theirs.excuse = Excuse::kCut;
  EXPECT_THAT(attributed({theirs, ours}, {0, 10}), Each(kBothLayers));
}

}  // namespace
}  // namespace layercast
