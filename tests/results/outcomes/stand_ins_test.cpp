#include "results/outcomes/stand_ins.h"

#include <gmock/gmock.h>

#include <array>

#include "core/base/random.h"
#include "results/evidence/lost_hosts.h"
#include "results/evidence/previews.h"
#include "results/export/export.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

using testing::HasSubstr;

constexpr Outcome kLate{0, Cause::kMissed};
constexpr Outcome kDown{0, Cause::kMissed, Absence::kDown};

Guests guests_of(std::uint32_t home, Range places, Outcome outcome = kBothLayers) {
  return {home, RangeSet(places), std::vector(places.size(), outcome)};
}

RunSettings with_stand_ins(RunSettings settings = two_hosts()) {
  settings.stand_ins = true;
  return settings;
}

// Host 0 stands in for host 1 in segment 2.
class StandInsTest : public VerdictTest {
 protected:
  void SetUp() override { begin(with_stand_ins()); }

  std::string csv(ExportDetail detail) {
    std::string text;
    export_outcomes(
        run->directory(), [&](std::string_view block) { text += block; }, detail);
    return text;
  }

  // The home stops reporting after segment 1, and both towers and collectors miss it from then on.
  void lose_the_home() {
    std::erase_if(batches, [](const Batch& one) { return one.host == 1 && one.segment >= 2; });
    const Roll roll{kAllCollectors, RangeSet(Range::only(0))};
    const Incarnation last_roll{.run = kRun,
                                .host = kFirstTowerWriter,
                                .id = 9,
                                .mark = Incarnation::Mark{.last_roll = roll}};
    std::vector reports{seal(last_roll), seal(Incarnation{.run = kRun, .host = 1, .id = 1})};
    for (std::uint32_t segment = 0; segment < 4; ++segment) {
      reports.push_back(seal(SendRecord{kRun, kFirstTowerWriter, 1, segment, RangeSet({0, 10})}));
    }
    run->store(reports);
  }

  static constexpr RunId kRun = 42;
  Batch& home() { return batch(1, 2); }
  Batch& stand_in() { return batch(0, 2); }
};

TEST_F(StandInsTest, AGuestCountsOnceInPlaceOfAnAbsence) {
  std::ranges::fill(home().outcomes, kDown);
  stand_in().guests = {guests_of(1, {0, 4})};
  const Json told = json();
  EXPECT_EQ(told["verdict"], "kept");
  EXPECT_EQ(told["needs_excuses"], false);
  EXPECT_EQ(told["causes"], (Json{{"none", 32}}));
  EXPECT_EQ(told["absent_share"], 0);
  EXPECT_EQ(told["stood_in"], 4);
  EXPECT_EQ(told["stand_ins"].dump(),
            R"([{"host":"host-1","for":"host-2","segments":[[2,3]],"outcomes":4}])");
  EXPECT_THAT(csv(ExportDetail::kAllReports),
              HasSubstr("\n2,1,near,2,none,,host-1,yes\n2,1,near,0,missed,down,host-2,no\n"));
}

TEST_F(StandInsTest, ItMendsWhatItsHomeNeverBeganButNotWhatWasLateThere) {
  std::ranges::fill(home().outcomes, kLate);
  home().unplayed_places.add({1, 4});
  stand_in().guests = {guests_of(1, {0, 4})};
  EXPECT_EQ(json()["causes"], (Json{{"none", 31}, {"missed", 1}}));
  EXPECT_EQ(json()["stood_in"], 3);
}

TEST_F(StandInsTest, ALateMissAtHomeStandsEvenIfNoReadingConfirmsItsLowerLayer) {
  std::ranges::fill(home().outcomes, Outcome{1, Cause::kMissed});
  home().unconfirmed.emplace(Batch::Unconfirmed());
  stand_in().guests = {guests_of(1, {0, 4})};
  EXPECT_EQ(json()["causes"], (Json{{"none", 30}, {"missed", 2}})) << "the other two want one";
}

// KB6 and KC1.
TEST_F(StandInsTest, ALateTryAtHomeStandsIfASlotWasMissingOrTheFeedGotTheBlame) {
  for (const Cause cause : {Cause::kMissed, Cause::kFeed}) {
    for (const bool lacks_a_slot : {false, true}) {
      SetUp();
      std::ranges::fill(home().outcomes, kLate);
      home().unplayed_places.add({1, 4});
      note_late_tries(home());
      std::ranges::fill(home().outcomes, Outcome{0, cause});
      if (lacks_a_slot) home().missing_slots.add({0, 1});
      stand_in().guests = {guests_of(1, {0, 4})};
      EXPECT_EQ(json()["stood_in"], 3);
      EXPECT_EQ(json()["causes"]["none"], 31);
    }
  }
}

// KB6 and KB2.
TEST_F(StandInsTest, ALostHomeIsAwaitedIfItsParentKnowsOfABatchThatGuestsWouldReplace) {
  for (const std::uint32_t segment : {2, 3}) batch(0, segment).guests = {guests_of(1, {0, 4})};
  lose_the_home();
  EXPECT_EQ(json()["verdict"], "kept");
  run->store({seal(Incarnation{.run = kRun, .id = 7, .unsaved = {{1, {2, 3}, 5}}})});
  EXPECT_THAT(reasons(), testing::ElementsAre("host-2 has not reported segment 2."));
  run->directory().write_off({1});
  EXPECT_EQ(json()["verdict"], "kept");
}

TEST_F(StandInsTest, SoIsOneWhoseBatchTheCollectorsMayHaveLost) {
  for (const std::uint32_t segment : {2, 3}) batch(0, segment).guests = {guests_of(1, {0, 4})};
  lose_the_home();
  const Incarnation::Unsaved lost{kSupervisorWriter, {2, 3}, 5};
  run->store({seal(Incarnation{.run = kRun, .host = kFirstTowerWriter, .id = 7, .unsaved = lost})});
  EXPECT_THAT(reasons(), testing::ElementsAre("host-2 has not reported segment 2."));
}

// KB1.
TEST_F(StandInsTest, ALateGuestTakesNoLayerFromAHomeThatRanOutOfSlots) {
  std::ranges::fill(home().outcomes, Outcome{1, Cause::kFeed});
  home().missing_slots.add({0, 1});
  stand_in().guests = {guests_of(1, {0, 4}, kLate)};
  EXPECT_EQ(json()["causes"], (Json{{"none", 28}, {"feed", 4}}));
}

// KB1.
TEST_F(StandInsTest, AProcessUndoesNothingOfASegmentThatAnotherOfItsDiskPlayedInTime) {
  for (const Outcome sure : {kBothLayers, Outcome{2, Cause::kNone, Absence::kPaused}}) {
    for (const bool shares_the_disk : {false, true}) {
      SetUp();
      std::ranges::fill(home().outcomes, sure);
      batches.push_back(run->batch(1, 2, kLate));
      batches.back().incarnation = 2;
      Incarnation stale{.run = kRun, .host = 1, .id = 2, .first_segment = 2};
      if (shares_the_disk) stale.previous = {.id = 1, .next_segment = 2};
      run->store({seal(Incarnation{.run = kRun, .host = 1, .id = 1}), seal(stale)});
      EXPECT_EQ(json()["causes"].value("missed", 0), shares_the_disk ? 0 : 4);
    }
  }
}

// KB32.
TEST_F(StandInsTest, NoGuestLowersItsHomesTimelyDecodeAndTheDifferenceBreaksTheRun) {
  stand_in().guests = {guests_of(1, {0, 4}, kNoLayer)};
  EXPECT_EQ(json()["causes"], (Json{{"none", 32}}));
  EXPECT_EQ(json()["verdict"], "broken");
  EXPECT_THAT(reasons(), testing::ElementsAre(HasSubstr("different layers, in segment 2")));
}

TEST_F(StandInsTest, ARunOfTheFirstReleaseWithStandInsKeepsItsOrder) {
  stand_in().guests = {guests_of(1, {0, 4}, kNoLayer)};
  for (Batch& one : batches) one.format = kFormatOfFirstStandIns;
  EXPECT_EQ(json()["causes"], (Json{{"none", 28}, {"loss", 4}}));
}

TEST_F(StandInsTest, ItNeedsItsHostsClockBlockAndPresence) {
  for (const auto& spoil : std::array<void (*)(Batch&), 3>{
           [](Batch& one) { one.unconfirmed.emplace(Batch::Unconfirmed()); },
           [](Batch& one) {
             one.missing_slots.add({0, 1});
           },
           [](Batch& one) { one.excuse = Excuse::kPause; }}) {
    SetUp();
    std::ranges::fill(home().outcomes, kDown);
    stand_in().guests = {guests_of(1, {0, 4})};
    spoil(stand_in());
    EXPECT_EQ(json()["stood_in"], 0);
  }
}

TEST_F(StandInsTest, OfAnUnreportedHomeTheGuestsCountAndAWriteOffTakesOnlyTheRest) {
  for (std::uint32_t guests = 1; guests <= 4; ++guests) {
    SetUp();
    stand_in().guests = {guests_of(1, {0, guests})};
    batches.erase(batches.begin() + 5);
    Json told = json();
    EXPECT_EQ(told["verdict"], guests == 4 ? "kept" : "incomplete");
    EXPECT_EQ(told["unreported"], 4 - guests);
    EXPECT_EQ(told["absent_share"], 0);
    EXPECT_EQ(told["stood_in"], guests);
    EXPECT_EQ(std::ranges::count(csv(ExportDetail::kHosts), '\n'), 1 + 28 + guests);

    run->directory().write_off({1});
    told = json();
    EXPECT_EQ(told["written_off"], 4 - guests);
    EXPECT_EQ(told["causes"], (Json{{"none", 28 + guests}}));
  }
}

TEST_F(StandInsTest, AWriteOffOfALostHomeTakesItsDoubtAndKeepsItsGuests) {
  stand_in().guests = {guests_of(1, {0, 3})};
  batch(0, 3).guests = {guests_of(1, {0, 4})};
  lose_the_home();
  EXPECT_EQ(json()["causes"], (Json{{"none", 31}, {"in_doubt", 1}}));
  run->directory().write_off({1});
  const Json told = json();
  EXPECT_EQ(told["causes"], (Json{{"none", 31}}));
  EXPECT_EQ(told["written_off"], 1);
  EXPECT_EQ(told["stood_in"], 7);
}

// The home is lost with its batch of segment 2, and host 0 has its phones from the next.
class PreviewsTest : public StandInsTest {
 protected:
  void SetUp() override {
    StandInsTest::SetUp();
    preview = home();
    batch(0, 3).guests = {guests_of(1, {0, 4})};
  }

  Json causes() {
    run->store({seal_preview(preview)});
    return json()["causes"];
  }

  Batch preview;
};

TEST_F(PreviewsTest, OneCountsInPlaceOfADoubtWithItsMisses) {
  preview.outcomes[0] = {0, Cause::kLoss};
  lose_the_home();
  EXPECT_EQ(json()["causes"], (Json{{"none", 28}, {"in_doubt", 4}}));
  EXPECT_EQ(causes(), (Json{{"none", 31}, {"loss", 1}}));
  EXPECT_EQ(json()["verdict"], "broken");
  EXPECT_EQ(json()["stood_in"], 4);
}

TEST_F(PreviewsTest, APhoneThatAStandInPlayedTooCountsOnceAndForItsHome) {
  stand_in().guests = {guests_of(1, {0, 2})};
  lose_the_home();
  EXPECT_EQ(causes(), (Json{{"none", 32}}));
  EXPECT_EQ(json()["verdict"], "kept");
  EXPECT_EQ(json()["stood_in"], 4);
}

TEST_F(PreviewsTest, ThatOfALostStandInHasItsGuests) {
  std::ranges::fill(batch(0, 2).outcomes, kDown);
  preview.guests = {guests_of(0, {0, 4})};
  lose_the_home();
  EXPECT_EQ(causes(), (Json{{"none", 32}}));
  EXPECT_EQ(json()["stood_in"], 8);
}

TEST_F(PreviewsTest, NoLaterAbsenceOfItsOwnProcessTakesBackADecodeOrAMiss) {
  for (const bool is_draft : {false, true}) {
    SetUp();
    preview.outcomes[0] = {0, Cause::kLoss};
    std::ranges::fill(home().outcomes, kDown);
    home().is_draft = is_draft;
    EXPECT_EQ(causes(), (Json{{"none", 31}, {"loss", 1}}));
  }
}

TEST_F(PreviewsTest, ItsGuestsOutliveABatchOrADraftThatLacksThem) {
  for (const bool is_draft : {false, true}) {
    SetUp();
    std::ranges::fill(batch(0, 2).outcomes, kDown);
    preview.guests = {guests_of(0, {0, 4})};
    home().is_draft = is_draft;
    EXPECT_EQ(causes(), (Json{{"none", 32}}));
  }
}

TEST_F(PreviewsTest, OneGivesWayToItsOwnProcesssLateTryAndIsStillListed) {
  std::ranges::fill(home().outcomes, kLate);
  EXPECT_EQ(causes(), (Json{{"none", 28}, {"missed", 4}}));
  EXPECT_THAT(csv(ExportDetail::kAllReports), HasSubstr(",2,none,,host-2,no\n"));
}

TEST_F(PreviewsTest, OneDoesNotImproveOnAnotherProcesssLateTry) {
  std::ranges::fill(home().outcomes, kLate);
  home().incarnation = 5;
  EXPECT_EQ(causes(), (Json{{"none", 28}, {"missed", 4}}));
}

TEST_F(PreviewsTest, OneThatIsWithdrawnOrDoesNotFitSaysNothing) {
  for (const bool is_withdrawn : {false, true}) {
    SetUp();
    lose_the_home();
    if (is_withdrawn) {
      const auto mark = withdrawal_of_previews(preview.incarnation, {2, 3});
      run->store({seal(Incarnation{.run = kRun, .host = 1, .id = 8, .mark = mark})});
    } else {
      preview.outcomes.pop_back();
    }
    EXPECT_EQ(causes(), (Json{{"none", 28}, {"in_doubt", 4}}));
  }
}

TEST_F(PreviewsTest, NoneCompletesABlockThatAStopCutShort) {
  preview = batch(1, 3);
  std::erase_if(batches, [](const Batch& one) { return one.host == 1 && one.segment == 3; });
  batch(0, 3).guests.clear();
  run->store({seal(Incarnation{.run = kRun,
                               .host = kFirstTowerWriter,
                               .id = 99,
                               .mark = Incarnation::Mark{.ended_before = 4}})});
  EXPECT_EQ(causes().at("none"), 28);
  EXPECT_EQ(json()["verdict"], "incomplete");
}

TEST_F(PreviewsTest, OneOfAnotherPlanBreaksTheRun) {
  preview.plans_heard = {12345};
  lose_the_home();
  causes();
  EXPECT_THAT(reasons().at(0), HasSubstr("more than one plan for segment 2"));
}

TEST_F(StandInsTest, WhatNobodyPlayedBeforeAHomeCameBackOnAnEmptyDiskIsInDoubt) {
  for (const bool was_stood_in_for : {false, true}) {
    SetUp();
    if (was_stood_in_for) stand_in().guests = {guests_of(1, {0, 4})};
    batch(1, 3).incarnation = 2;
    std::erase_if(batches, [](const Batch& one) {
      return one.host == 1 && (one.segment == 1 || one.segment == 2);
    });
    run->store({seal(Incarnation{.run = kRun, .host = 1, .id = 1}),
                seal(Incarnation{.run = kRun, .host = 1, .id = 2, .first_segment = 3})});
    const Json told = json();
    EXPECT_EQ(told["unreported"], was_stood_in_for ? 0 : 8);
    EXPECT_EQ(told["causes"].value("in_doubt", 0), was_stood_in_for ? 4 : 0);
    EXPECT_EQ(told["absent_share"], 0);
  }
}

// No roll misses it, as when its supervisor lives on.
TEST_F(StandInsTest, SoIsWhatNobodyPlayedOfAHomeThatIsSilentToTheEndAndIsStillAwaited) {
  for (const bool was_stood_in_for : {false, true}) {
    SetUp();
    if (was_stood_in_for) batch(0, 3).guests = {guests_of(1, {0, 4})};
    std::erase_if(batches, [](const Batch& one) { return one.host == 1 && one.segment >= 2; });
    run->store({seal(Incarnation{.run = kRun, .host = 1, .id = 1})});
    const Json told = json();
    EXPECT_EQ(told["unreported"], was_stood_in_for ? 0 : 8);
    EXPECT_EQ(told["causes"].value("in_doubt", 0), was_stood_in_for ? 4 : 0);
    EXPECT_EQ(told["absent_share"], 0);
    const ReportStore store(run->directory().outcomes_file(), ReportStore::Access::kReadOnly);
    EXPECT_EQ(hosts_awaited(store, run->directory().settings()), std::set{1U});
  }
}

TEST_F(StandInsTest, ASilentHomeThatIsStillFedMayHaveBeenLateSoTheVerdictWaitsForIt) {
  for (const std::uint32_t segment : {2, 3}) {
    batch(0, segment).guests = {guests_of(1, {0, 4})};
    batch(0, segment).children.add(Range::only(1));
  }
  std::erase_if(batches, [](const Batch& one) { return one.host == 1 && one.segment >= 2; });
  run->store({seal(Incarnation{.run = kRun, .host = 1, .id = 1})});
  EXPECT_THAT(reasons(), testing::ElementsAre("host-2 has not reported segments 2-3."));
  EXPECT_EQ(json()["stood_in"], 8);

  run->directory().write_off({1});
  EXPECT_EQ(json()["verdict"], "kept");
  batches = {run->batch(1, 2, kLate)};
  EXPECT_EQ(json()["verdict"], "broken");
}

// N104.
TEST_F(StandInsTest, NobodyWaitsForAHomeThatGotAnEmptyDiskInTheLastSegment) {
  for (const std::uint32_t segment : {2, 3}) batch(0, segment).guests = {guests_of(1, {0, 4})};
  batch(0, 3).children.add(Range::only(1));
  std::erase_if(batches, [](const Batch& one) { return one.host == 1 && one.segment >= 2; });
  std::vector reports{seal(Incarnation{.run = kRun, .host = 1, .id = 1})};
  for (std::uint32_t segment = 0; segment < 4; ++segment) {
    reports.push_back(seal(SendRecord{kRun, kFirstTowerWriter, 1, segment, RangeSet({0, 10})}));
  }
  run->store(reports);
  EXPECT_EQ(json()["verdict"], "incomplete");

  run->store({seal(Incarnation{.run = kRun, .host = 1, .id = 2, .first_segment = 4})});
  EXPECT_EQ(json()["verdict"], "kept");
  const ReportStore store(run->directory().outcomes_file(), ReportStore::Access::kReadOnly);
  EXPECT_THAT(hosts_awaited(store, run->directory().settings()), testing::IsEmpty());

  run->store({seal(Incarnation{.run = kRun, .id = 7, .unsaved = {{1, {2, 3}, 5}}})});
  EXPECT_THAT(reasons(), testing::ElementsAre("host-2 has not reported segment 2."));
}

TEST_F(StandInsTest, AHostThatJoinedPlaysGuestsAndOwesNothing) {
  std::ranges::fill(home().outcomes, kDown);
  Batch joined = run->batch(6, 2);
  joined.guests = {guests_of(1, {0, 4})};
  joined.slowest_resume = 9;
  batches.push_back(joined);
  run->store({seal(
      Incarnation{.run = kRun, .host = 6, .id = 5, .mark = Incarnation::Mark{.slow_resume = 9}})});
  const Json told = json();
  EXPECT_EQ(told["verdict"], "kept");
  EXPECT_EQ(told["stand_ins"][0]["host"], "host-7");
  EXPECT_THAT(csv(ExportDetail::kHosts), HasSubstr("\n2,1,near,2,none,,host-7\n"));
  EXPECT_FALSE(fits(joined, two_hosts()));

  Holdings holdings{{{6, 1}, RangeSet({2, 3})}};
  EXPECT_TRUE(awaits_stand_ins(holdings, with_stand_ins()));
  holdings[{6, 2}].add({3, 4});
  EXPECT_FALSE(awaits_stand_ins(holdings, with_stand_ins()));
}

TEST_F(StandInsTest, ADamagedBatchUnreportsEveryHomeThatItsGuestsCouldChange) {
  for (const Outcome at_home : {kBothLayers, kLate, kDown}) {
    SetUp();
    home().outcomes[1] = at_home;
    Batch joined = run->batch(2, 2);
    joined.guests = {guests_of(1, {0, 4})};
    Report torn = seal(joined);
    torn.bytes.pop_back();
    run->store(std::vector{torn});
    EXPECT_EQ(json()["unreported"], at_home == kDown ? 4 : 0);
  }
}

TEST_F(StandInsTest, NoGuestCountsInPlaceOfADamagedBatchOfItsHome) {
  stand_in().guests = {guests_of(1, {0, 4})};
  Report torn = seal(run->batch(1, 2, kLate));
  torn.bytes.pop_back();
  run->store(std::vector{torn});
  batches.erase(batches.begin() + 5);
  EXPECT_EQ(json()["unreported"], 4);
}

TEST_F(StandInsTest, ABatchWithGuestsThatTheRunLacksIsRefused) {
  for (const Guests& guests : {guests_of(0, {0, 1}), guests_of(2, {0, 1}), guests_of(1, {3, 5}),
                               guests_of(1, {0, 1}, {3, Cause::kNone})}) {
    stand_in().guests = {guests};
    EXPECT_FALSE(fits(stand_in(), with_stand_ins()));
  }
  stand_in().guests = {guests_of(1, {0, 4})};
  EXPECT_TRUE(fits(stand_in(), with_stand_ins()));
  EXPECT_FALSE(fits(stand_in(), two_hosts()));
}

// Host 0's one phone, which its home and three stand-ins may have played.
TEST(StandIns, KeepThePrecedenceInAnyOrder) {
  RunSettings settings = two_hosts(4, 1);
  settings.hosts = 4;
  constexpr Outcome kUnfed{0, Cause::kFeed};
  constexpr Outcome kInDoubt{0, Cause::kInDoubt};
  constexpr Outcome kLateWithTheBase{1, Cause::kMissed};
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(Stream::kPlayingOrder, {seed});
    const Outcome truth = random.below(2) == 0 ? kBothLayers : kBaseOnly;
    const Outcome at_home = std::array{truth, kLate, kUnfed, kInDoubt, kDown}.at(random.below(5));
    const bool was_begun = at_home != kLate || random.below(2) == 0;
    std::vector<Batch> batches{{.outcomes = {at_home}}};
    if (!was_begun) batches[0].unplayed_places.add({0, 1});
    bool was_decoded = at_home == truth;
    bool was_a_guest = false;
    for (std::uint32_t host = 1; host < 4; ++host) {
      Batch& batch = batches.emplace_back(Batch{.host = host, .outcomes = {kBothLayers}});
      if (random.below(2) == 0) continue;
      const Outcome outcome = std::array{truth, kLate, kLateWithTheBase}.at(random.below(3));
      batch.guests = {guests_of(0, {0, 1}, outcome)};
      was_decoded = was_decoded || outcome == truth;
      was_a_guest = true;
    }
    const auto count = [&] {
      SegmentOutcomes outcomes = merge(settings, 0, batches, std::vector<Gaps>(4), {});
      StandIns(settings.assignment(), batches).apply(outcomes);
      return std::pair(outcomes.hosts[0].seats.at(0), outcomes.player_of({0, 0}));
    };
    const auto [counted, player] = count();
    std::ranges::reverse(batches);
    ASSERT_EQ(count(), std::pair(counted, player)) << seed;

    if (at_home == truth || (at_home == kLate && was_begun) || !was_a_guest) {
      ASSERT_EQ(std::pair(counted, player), std::pair(at_home, 0U)) << seed;
    } else if (was_decoded) {
      ASSERT_EQ(counted, truth) << seed;
    } else {
      ASSERT_EQ(counted.absent, Absence::kPresent) << seed;
      ASSERT_THAT(counted.cause, testing::AnyOf(Cause::kMissed, Cause::kFeed)) << seed;
    }
  }
}

}  // namespace
}  // namespace layercast
