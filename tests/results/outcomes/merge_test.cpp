#include "results/outcomes/merge.h"

#include <gmock/gmock.h>

#include "support/stored_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

constexpr Outcome kStarved{1, Cause::kFeed};
constexpr Outcome kOffAir{1, Cause::kOffAir};
constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};

// Each test changes the two hosts' batches, and looks at what becomes of host 0's phones.
class MergeTest : public testing::Test {
 protected:
  std::vector<Outcome> merged(std::vector<Batch> batches) const {
    return merge(two_hosts(), 0, std::move(batches), gaps).hosts.front().seats;
  }

  // Of host 0, isolated in the segment from 30 to 31 s, all of which the other heard at once.
  Absence absence_after(Outage our_outage, std::vector<Outage> their_outages) {
    ours.segment = theirs.segment = 30;
    ours.isolated = true;
    ours.outages = {our_outage};
    theirs.outages = std::move(their_outages);
    return merged({ours, theirs}).front().absent;
  }

  Batch ours{.host = 0, .outcomes = std::vector(4, kStarved), .missing_slots = RangeSet({4, 10})};
  Batch theirs{.host = 1, .outcomes = std::vector(4, kBothLayers)};
  std::vector<Gaps> gaps{2};
};

TEST_F(MergeTest, SlotsThatAnotherHostHeardWereLostByTheFeed) {
  theirs.missing_slots = RangeSet({5, 10});
  EXPECT_THAT(merged({ours, theirs}), Each(kStarved));
}

TEST_F(MergeTest, SoWereSlotsThatARelaySaidItHeld) {
  theirs.missing_slots = ours.missing_slots;
  ours.known_aired = RangeSet({4, 5});
  EXPECT_THAT(merged({ours, theirs}), Each(kStarved));
}

TEST_F(MergeTest, SlotsThatNobodyKnowsOfWereOffAirAndNoAbsence) {
  theirs.missing_slots = ours.missing_slots;
  ours.isolated = true;
  ours.outcomes[0] = kBaseOnly;
  EXPECT_THAT(merged({ours, theirs}), ElementsAre(kBaseOnly, kOffAir, kOffAir, kOffAir));
}

TEST_F(MergeTest, AHostAloneCannotProveThatItWasCutOff) {
  ours.isolated = true;
  EXPECT_THAT(merged({ours}), Each(kOffAir));
}

TEST_F(MergeTest, AnIsolatedHostIsCutOffWhateverItsPhonesDecoded) {
  ours.isolated = true;
  ours.outcomes = {kBothLayers, kStarved, kNoLayer, kPaused};
  EXPECT_THAT(merged({ours, theirs}),
              ElementsAre(Outcome{2, Cause::kNone, Absence::kCutOff},
                          Outcome{1, Cause::kFeed, Absence::kCutOff},
                          Outcome{0, Cause::kLoss, Absence::kCutOff}, kPaused));
}

TEST_F(MergeTest, TowersThatFallSilentMakeNoHostAbsentThoughOthersGotALittleFurther) {
  ours.isolated = true;
  theirs.missing_slots = RangeSet({6, 10});
  EXPECT_THAT(merged({ours, theirs}), Each(kStarved));
}

TEST_F(MergeTest, NorDoTowersThatComeBackInTimeForSomeHostsOnly) {
  // Slot 4 was due 1,600 ms before the deadline.
  ours.isolated = true;
  theirs.feed_delays.add(std::chrono::milliseconds(600));
  EXPECT_EQ(merged({ours, theirs}).front().absent, Absence::kCutOff);
  theirs.feed_delays.add(std::chrono::milliseconds(1400));
  EXPECT_THAT(merged({ours, theirs}), Each(kStarved));
}

TEST_F(MergeTest, NorDoTowersThatOneHostFindsMuchLaterThanTheRest) {
  const Outage late{.from = 20s, .to = 32s};
  EXPECT_EQ(absence_after(late, {{.from = 20s, .to = 25s}}), Absence::kPresent);
  EXPECT_EQ(absence_after(late, {{.from = 20s, .to = 25s}, {.from = 26s, .to = 26040ms}}),
            Absence::kPresent);
  EXPECT_EQ(absence_after({.from = 29s, .to = 31300ms}, {{.from = 29s, .to = 30s}}),
            Absence::kPresent);
}

TEST_F(MergeTest, ACutThatBeginsAfterTheTowersAreBackIsOne) {
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 20s, .to = 29s}}), Absence::kCutOff);
}

TEST_F(MergeTest, SoIsACutOfTheRelaysThatOthersSoonGetRound) {
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 30s, .to = 30080ms}}),
            Absence::kCutOff);
  EXPECT_EQ(absence_after({.from = 30s, .to = 32500ms}, {{.from = 30s, .to = 30500ms}}),
            Absence::kCutOff);
}

TEST_F(MergeTest, HoweverLongTheirSlotsTookOnTheWayRound) {
  theirs.feed_delays.add(1400ms);
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 30s, .to = 30160ms}}),
            Absence::kCutOff);
  EXPECT_EQ(absence_after({.from = 30s, .to = 32s}, {{.from = 30s, .to = 31500ms}}),
            Absence::kPresent);
}

TEST_F(MergeTest, AnOutageAfterTheSegmentExplainsOnlyOneThatBeganWithIt) {
  const std::vector<Outage> later{{.from = 31400ms, .to = 31600ms}};
  EXPECT_EQ(absence_after({.from = 30300ms, .to = 32100ms}, later), Absence::kCutOff);
  EXPECT_EQ(absence_after({.from = 31250ms, .to = 32100ms}, later), Absence::kPresent);
}

TEST_F(MergeTest, SoIsACutThatOutlastsAnyRecoveryFromSilentTowers) {
  EXPECT_EQ(absence_after({.from = 10s, .to = 32s}, {{.from = 10s, .to = 22s}}), Absence::kCutOff);

  const Outage alone{.from = 20s, .to = 32s, .trying_for = 12s};
  EXPECT_EQ(absence_after(alone, {{.from = 20s, .to = 29s}}), Absence::kCutOff);
  EXPECT_EQ(absence_after(alone, {{.from = 20s, .to = 30s}}), Absence::kPresent);
}

TEST_F(MergeTest, ACutThatHealsInTimeForEveryPhoneIsStillOne) {
  ours = {.outcomes = std::vector(4, kBothLayers),
          .isolated = true,
          .overdue_slots = RangeSet({4, 10})};
  EXPECT_THAT(merged({ours, theirs}), Each(Outcome{2, Cause::kNone, Absence::kCutOff}));
  EXPECT_THAT(merged({ours}), Each(kBothLayers));
}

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

}  // namespace
}  // namespace layercast
