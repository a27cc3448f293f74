#include "results/evidence/missing_slots.h"

#include <gmock/gmock.h>

#include "support/stored_run.h"

namespace layercast {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr Outcome kUnfed{1, Cause::kFeed};
constexpr Outcome kOffAir{1, Cause::kOffAir};
constexpr Outcome kInDoubt{1, Cause::kInDoubt};
constexpr Outcome kCutOff{1, Cause::kFeed, Absence::kCutOff};
constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};

// Each test looks at what becomes of the first batch's phones.
class MissingSlots : public testing::Test {
 protected:
  MissingSlots() { record.collectors = record.storing = 0b111; }

  TowersWord word() const {
    TowersWord towers{.is_complete = complete, .storing_when_due = storing_when_due};
    towers.add(record);
    return towers;
  }
  Batch weighed(std::vector<Batch> batches) const {
    attribute_missing_slots(batches, word(), 10);
    return batches.front();
  }
  std::vector<Outcome> attributed(std::vector<Batch> batches) const {
    return weighed(std::move(batches)).outcomes;
  }
  WhileDown while_down(std::vector<Batch> others) const {
    return attribute_missing_slots(others, word(), 10);
  }

  SendRecord record{.slots = RangeSet({0, 10})};
  bool complete = true;
  bool storing_when_due = true;
  Batch ours{.host = 0,
             .outcomes = std::vector(4, kUnfed),
             .missing_slots = RangeSet({4, 10}),
             .collectors = 0b011};
  Batch theirs{.host = 1, .outcomes = std::vector(4, kBothLayers)};
};

TEST_F(MissingSlots, WereLostByTheFeedIfATowerOrAHostVouchesForEach) {
  EXPECT_THAT(attributed({ours}), Each(kUnfed));
  record.slots = {};
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
  theirs.lagged = true;
  EXPECT_THAT(attributed({ours, theirs}), Each(kOffAir));
}

TEST_F(MissingSlots, ABlockThatOnlyCameLateHasTheSameCauses) {
  ours.missing_slots = {};
  ours.lagged = ours.overdue = true;
  EXPECT_THAT(attributed({ours}), Each(kUnfed));
  record.slots = RangeSet({0, 8});
  record.late_slots = RangeSet({8, 10});
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
  theirs.lagged = true;
  EXPECT_THAT(attributed({ours, theirs}), Each(kOffAir));
}

TEST_F(MissingSlots, ButAHostThatWasCutOffAnywayIsAbsent) {
  record.slots = {};
  theirs.lagged = true;
  ours.excuse = Excuse::kCut;
  for (const bool has_every_record : {true, false}) {
    complete = has_every_record;
    EXPECT_THAT(attributed({ours, theirs}), Each(kCutOff)) << complete;
  }
}

TEST_F(MissingSlots, MakeARackAbsentWithNoTowersRecordIfAHostOutsideItHadThem) {
  ours.excuse = Excuse::kCutWithRelays;
  Batch neighbour = ours;
  neighbour.host = 2;
  theirs.collectors_heard = 0b001;
  std::vector batches{ours, theirs, neighbour};
  TowersWord towers;
  for (const Batch& batch : batches) towers.add(batch);
  attribute_missing_slots(batches, towers, 10);
  EXPECT_EQ(batches[0].outcomes, std::vector(4, kCutOff));
  EXPECT_EQ(batches[1].outcomes, theirs.outcomes);
  EXPECT_EQ(batches[2].outcomes, std::vector(4, kCutOff));
}

TEST_F(MissingSlots, AreExcusedByALongPauseWithNoCollectorIfTheHostWouldHaveHadThem) {
  constexpr Outcome kExcused{1, Cause::kFeed, Absence::kPaused};
  ours.excuse = Excuse::kPause;
  ours.collectors = record.collectors = record.storing = 0;
  EXPECT_THAT(attributed({ours}), Each(kExcused));
  record.slots = {};
  EXPECT_THAT(attributed({ours, theirs}), Each(kExcused));
}

TEST_F(MissingSlots, VoidAnAbsenceThatDoesNotExplainThem) {
  ours.outcomes = {kPaused, {1, Cause::kFeed, Absence::kDown}};
  EXPECT_THAT(attributed({ours, theirs}), ElementsAre(Outcome{0, Cause::kMissed}, kUnfed));
}

TEST_F(MissingSlots, MakeEveryPhoneOfACutHostAbsentWithNoOtherHostToTell) {
  ours.excuse = Excuse::kCut;
  ours.outcomes = {kBothLayers, kUnfed, kPaused};
  EXPECT_THAT(attributed({ours}),
              ElementsAre(Outcome{2, Cause::kNone, Absence::kCutOff}, kCutOff, kPaused));
}

TEST_F(MissingSlots, AlsoIfTheTowerSentThemLate) {
  ours.excuse = Excuse::kCut;
  std::swap(record.slots, record.late_slots);
  EXPECT_THAT(attributed({ours}), Each(kCutOff));
  EXPECT_EQ(while_down({}).outcome, kWhileDown);
}

TEST_F(MissingSlots, AreOffAirWhateverAHostClaimsIfTheRecordsShowThatOneWasNotSent) {
  record.slots = RangeSet({0, 9});
  ours.outcomes = {kBaseOnly, kUnfed, kPaused};
  for (const Excuse excuse : {Excuse::kPause, Excuse::kCut, Excuse::kDown}) {
    ours.excuse = excuse;
    EXPECT_THAT(attributed({ours}), ElementsAre(kBaseOnly, kOffAir, Outcome{0, Cause::kOffAir}));
  }
  EXPECT_EQ(while_down({}).outcome, (Outcome{0, Cause::kOffAir}));
}

TEST_F(MissingSlots, AreOffAirOnAStarvedHostIfSomeWereNotSent) {
  record.slots = RangeSet({0, 6});
  ours.outcomes = {{0, Cause::kMissed}};
  EXPECT_THAT(attributed({ours}), Each(Outcome{0, Cause::kOffAir}));
}

TEST_F(MissingSlots, AreInDoubtIfARecordIsLackingOrItsTowerHeardNobody) {
  ours.excuse = Excuse::kPause;
  std::swap(record.slots, record.blind_slots);
  EXPECT_THAT(attributed({ours}), Each(kInDoubt));
  record.blind_slots = {};
  complete = false;
  EXPECT_EQ(weighed({ours}).doubt, Doubt::kNoTower);
  EXPECT_EQ(while_down({}).doubt, Doubt::kNoTower);
}

TEST_F(MissingSlots, UnlessAHostHadThemAllBeforeItDied) {
  record.slots = {};
  complete = false;
  TowersWord towers = word();
  EXPECT_EQ(attribute_missing_slots({}, towers, 10).doubt, Doubt::kNoTower);
  towers.reached_a_host = true;
  EXPECT_EQ(attribute_missing_slots({}, towers, 10).outcome, kWhileDown);
}

TEST_F(MissingSlots, OrIfAHostThatListenedLackedThemToo) {
  theirs.missing_slots = RangeSet({9, 10});
  ours.excuse = Excuse::kPause;
  EXPECT_THAT(attributed({ours, theirs}), Each(kInDoubt));
  EXPECT_EQ(while_down({theirs}).doubt, Doubt::kNoHost);
}

TEST_F(MissingSlots, OrUnlessATowerHeardACollectorThatTheHostAskedInVain) {
  for (const Excuse cut : {Excuse::kCut, Excuse::kCutWithRelays}) {
    ours.excuse = cut;
    record.collectors = 0b100;
    EXPECT_THAT(attributed({ours, theirs}), Each(kInDoubt));
    record.collectors = 0b110;
    EXPECT_THAT(attributed({ours, theirs}), Each(kCutOff));
  }
}

TEST_F(MissingSlots, AHostThatWasFedSpeaksForTheTowersAboutTheCollectors) {
  ours.collectors_heard = ours.storing = 0b100;
  theirs.collectors_heard = 0b011;
  theirs.storing = 0b001;
  TowersWord towers;
  towers.add(ours);
  towers.add(theirs);
  EXPECT_EQ(towers.collectors, 0b011);
  EXPECT_EQ(towers.storing, 0b001);
}

TEST_F(MissingSlots, AreNoClaimIfTheHostsHeardEachOtherAndNoneHadThemInGoodTime) {
  ours.excuse = Excuse::kCutWithRelays;
  EXPECT_THAT(attributed({ours}), Each(kUnfed));
  theirs.lagged = true;
  theirs.excuse = Excuse::kCutWithRelays;
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
}

TEST_F(MissingSlots, AndAreInDoubtIfAHostThatClaimsNoCutHadThemLateOrWasPaused) {
  ours.excuse = Excuse::kCutWithRelays;
  theirs.lagged = true;
  EXPECT_EQ(weighed({ours, theirs}).doubt, Doubt::kRackOrUplink);
  theirs.missing_slots = ours.missing_slots;
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
  theirs.excuse = Excuse::kPause;
  EXPECT_THAT(attributed({ours, theirs}), Each(kInDoubt));
}

TEST_F(MissingSlots, AreInDoubtOnAHostThatWasPartlyAwayUnlessTheyWereNotToBeHad) {
  ours.partly_away = true;
  EXPECT_THAT(attributed({ours, theirs}), Each(kInDoubt));
  EXPECT_EQ(weighed({ours}).doubt, Doubt::kPartlyAway);
  theirs.missing_slots = RangeSet({9, 10});
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
  record.slots = RangeSet({0, 9});
  EXPECT_THAT(attributed({ours}), Each(kOffAir));
}

TEST_F(MissingSlots, MakeAZoneAbsentUnlessItsCollectorAnsweredATowerThatSentThem) {
  ours.silent_collectors = 0b011;
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
  record.collectors = 0b011;
  EXPECT_THAT(attributed({ours, theirs}), Each(kCutOff));
  EXPECT_THAT(attributed({ours}), Each(kUnfed));
  record.collectors = 0;
  EXPECT_EQ(weighed({ours, theirs}).doubt, Doubt::kNoCollector);
}

TEST_F(MissingSlots, OrAHostThatHeardBothSides) {
  ours.silent_collectors = record.collectors = 0b011;
  theirs.collectors_heard = 0b100;
  EXPECT_THAT(attributed({ours, theirs}), Each(kCutOff));
  theirs.collectors_heard = 0b110;
  EXPECT_THAT(attributed({ours, theirs}), Each(kUnfed));
}

TEST_F(MissingSlots, NeedOnlyHaveComeTooLate) {
  ours.excuse = Excuse::kCut;
  ours.missing_slots = {};
  ours.outcomes = {kBothLayers, {0, Cause::kMissed}};
  EXPECT_THAT(attributed({ours, theirs}), Each(testing::Field(&Outcome::absent, Absence::kCutOff)));
  record.collectors = 0;
  EXPECT_THAT(attributed({ours, theirs}), ElementsAre(kBothLayers, Outcome{0, Cause::kInDoubt}));
}

TEST_F(MissingSlots, AGapNeedsACollectorThatStoredReportsUntilItsBatchWasDue) {
  EXPECT_EQ(while_down({theirs}).outcome, kWhileDown);
  storing_when_due = false;
  EXPECT_EQ(while_down({theirs}).outcome, (Outcome{0, Cause::kInDoubt}));
  storing_when_due = true;
  record.storing = 0;
  EXPECT_EQ(while_down({theirs}).doubt, Doubt::kNoCollector);
}

}  // namespace
}  // namespace layercast
