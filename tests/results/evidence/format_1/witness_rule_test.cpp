#include "results/evidence/format_1/witness_rule.h"

#include <gmock/gmock.h>

#include <map>

#include "support/stored_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

constexpr Outcome kUnfed{1, Cause::kFeed};
constexpr Outcome kOffAir{1, Cause::kOffAir};
constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};

// Each test changes the two hosts' batches, and looks at what becomes of host 0's phones.
class WitnessRule : public testing::Test {
 protected:
  std::vector<Outcome> ruled(std::vector<Batch> batches) {
    apply_witness_rule(two_hosts().scenario, batches,
                       [this](std::uint32_t segment) { return later_batches[segment]; });
    return batches.front().outcomes;
  }

  // Of host 0, isolated in the segment from 30 to 31 s, all of which the other heard at once.
  Absence absence_after(Outage our_outage, std::vector<Outage> their_outages) {
    ours.segment = theirs.segment = 30;
    ours.witness_evidence = {.isolated = true, .outages = {our_outage}};
    theirs.witness_evidence->outages = std::move(their_outages);
    return ruled({ours, theirs}).front().absent;
  }

  // The towers are silent from 26 to 29 s, and a later segment's batches tell how it went on.
  Absence absence_in_hindsight(std::uint32_t segment, Outage our_outage,
                               std::vector<Outage> their_outages = {}) {
    later_batches[segment] = {
        {.host = 0,
         .segment = segment,
         .witness_evidence = WitnessEvidence{.outages = {our_outage}}},
        {.host = 1,
         .segment = segment,
         .witness_evidence = WitnessEvidence{.outages = std::move(their_outages)}}};
    return absence_after({.from = 26s, .to = 32s}, {{.from = 26s, .to = 29s}});
  }

  Batch ours{.host = 0,
             .outcomes = std::vector(4, kUnfed),
             .missing_slots = RangeSet({4, 10}),
             .witness_evidence = WitnessEvidence{}};
  Batch theirs{
      .host = 1, .outcomes = std::vector(4, kBothLayers), .witness_evidence = WitnessEvidence{}};
  std::map<std::uint32_t, std::vector<Batch>> later_batches;
};

TEST_F(WitnessRule, SlotsThatAnotherHostHeardWereLostByTheFeed) {
  theirs.missing_slots = RangeSet({5, 10});
  EXPECT_THAT(ruled({ours, theirs}), Each(kUnfed));
}

TEST_F(WitnessRule, SoWereSlotsThatARelaySaidItHeld) {
  theirs.missing_slots = ours.missing_slots;
  ours.witness_evidence->known_aired = RangeSet({4, 5});
  EXPECT_THAT(ruled({ours, theirs}), Each(kUnfed));
}

TEST_F(WitnessRule, SlotsThatNobodyKnowsOfWereOffAirAndNoAbsence) {
  theirs.missing_slots = ours.missing_slots;
  ours.witness_evidence->isolated = true;
  ours.outcomes[0] = kBaseOnly;
  EXPECT_THAT(ruled({ours, theirs}), ElementsAre(kBaseOnly, kOffAir, kOffAir, kOffAir));
}

TEST_F(WitnessRule, AHostAloneCannotProveThatItWasCutOff) {
  ours.witness_evidence->isolated = true;
  EXPECT_THAT(ruled({ours}), Each(kOffAir));
}

TEST_F(WitnessRule, AnIsolatedHostIsCutOffWhateverItsPhonesDecoded) {
  ours.witness_evidence->isolated = true;
  ours.outcomes = {kBothLayers, kUnfed, kNoLayer, kPaused};
  EXPECT_THAT(ruled({ours, theirs}),
              ElementsAre(Outcome{2, Cause::kNone, Absence::kCutOff},
                          Outcome{1, Cause::kFeed, Absence::kCutOff},
                          Outcome{0, Cause::kLoss, Absence::kCutOff}, kPaused));
}

TEST_F(WitnessRule, TowersThatFallSilentMakeNoHostAbsentThoughOthersGotALittleFurther) {
  ours.witness_evidence->isolated = true;
  theirs.missing_slots = RangeSet({6, 10});
  EXPECT_THAT(ruled({ours, theirs}), Each(kUnfed));
}

TEST_F(WitnessRule, NorDoTowersThatComeBackInTimeForSomeHostsOnly) {
  // Slot 4 was due 1,600 ms before the deadline.
  ours.witness_evidence->isolated = true;
  theirs.feed_delays.add(std::chrono::milliseconds(600));
  EXPECT_EQ(ruled({ours, theirs}).front().absent, Absence::kCutOff);
  theirs.feed_delays.add(std::chrono::milliseconds(1400));
  EXPECT_THAT(ruled({ours, theirs}), Each(kUnfed));
}

TEST_F(WitnessRule, NorDoTowersThatOneHostFindsMuchLaterThanTheRest) {
  const Outage late{.from = 20s, .to = 32s};
  EXPECT_EQ(absence_after(late, {{.from = 20s, .to = 25s}}), Absence::kPresent);
  EXPECT_EQ(absence_after(late, {{.from = 20s, .to = 25s}, {.from = 26s, .to = 26040ms}}),
            Absence::kPresent);
  EXPECT_EQ(absence_after({.from = 29s, .to = 31300ms}, {{.from = 29s, .to = 30s}}),
            Absence::kPresent);
}

TEST_F(WitnessRule, ACutThatBeginsAfterTheTowersAreBackIsOne) {
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 20s, .to = 29s}}), Absence::kCutOff);
}

TEST_F(WitnessRule, SoIsACutOfTheRelaysThatOthersSoonGetRound) {
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 30s, .to = 30080ms}}),
            Absence::kCutOff);
  EXPECT_EQ(absence_after({.from = 30s, .to = 32500ms}, {{.from = 30s, .to = 30500ms}}),
            Absence::kCutOff);
}

TEST_F(WitnessRule, HoweverLongTheirSlotsTookOnTheWayRound) {
  theirs.feed_delays.add(1400ms);
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 30s, .to = 30160ms}}),
            Absence::kCutOff);
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 30s, .to = 31500ms}}),
            Absence::kPresent);
}

TEST_F(WitnessRule, AnOutageAfterTheSegmentExplainsOnlyOneThatBeganWithIt) {
  const std::vector<Outage> later{{.from = 31400ms, .to = 31600ms}};
  EXPECT_EQ(absence_after({.from = 30300ms, .to = 32100ms}, later), Absence::kCutOff);
  EXPECT_EQ(absence_after({.from = 31250ms, .to = 32100ms}, later), Absence::kPresent);
}

TEST_F(WitnessRule, SoIsACutThatOutlastsAnyRecoveryFromSilentTowers) {
  EXPECT_EQ(absence_after({.from = 10s, .to = 32s}, {{.from = 10s, .to = 22s}}), Absence::kCutOff);

  const Outage alone{.from = 20s, .to = 32s, .trying_for = 12s};
  EXPECT_EQ(absence_after(alone, {{.from = 20s, .to = 29s}}), Absence::kCutOff);
  EXPECT_EQ(absence_after(alone, {{.from = 20s, .to = 30s}}), Absence::kPresent);
}

TEST_F(WitnessRule, ACutThatHealsInTimeForEveryPhoneIsStillOne) {
  ours = {
      .outcomes = std::vector(4, kBothLayers),
      .witness_evidence = WitnessEvidence{.isolated = true, .overdue_slots = RangeSet({4, 10})}};
  EXPECT_THAT(ruled({ours, theirs}), Each(Outcome{2, Cause::kNone, Absence::kCutOff}));
  EXPECT_THAT(ruled({ours}), Each(kBothLayers));
}

TEST_F(WitnessRule, AHostThatSoonFindsTheTowersTooWasNotCutOff) {
  EXPECT_EQ(absence_in_hindsight(40, {.from = 26s, .to = 33s}), Absence::kPresent);
}

TEST_F(WitnessRule, OneThatStaysOutOfTouchWasCutOffFromTheStart) {
  EXPECT_EQ(absence_in_hindsight(40, {.from = 26s, .to = 42s}), Absence::kCutOff);
}

TEST_F(WitnessRule, EvenIfItIsKilledSoonAfterThatShows) {
  EXPECT_EQ(absence_in_hindsight(33, {.from = 26s, .to = 35s, .trying_for = 9s}), Absence::kCutOff);
}

TEST_F(WitnessRule, UnlessTheyFellSilentAgainBeforeItFoundThem) {
  EXPECT_EQ(absence_in_hindsight(40, {.from = 26s, .to = 42s}, {{.from = 32s, .to = 42s}}),
            Absence::kPresent);
}

}  // namespace
}  // namespace layercast
