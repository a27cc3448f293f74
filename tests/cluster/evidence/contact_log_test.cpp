#include "cluster/evidence/contact_log.h"

#include <gtest/gtest.h>

#include "cluster/feed/timing.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

enum class Hears { kBundles, kBackEnd, kRelays, kNobody };

// The log begins 4 s before the run. A segment's slots are sent from 2 s before its second.
class ContactLogTest : public testing::Test {
 protected:
  ContactLogTest() { pass(4s, Hears::kBundles); }

  void pass(Duration time, Hears hears, int idle_percent = 90) {
    constexpr Duration kStep = 50ms;
    for (const Instant end = now + time; now < end;) {
      now += kStep;
      if (hears <= Hears::kBundles) heard.bundle = now;
      if (hears <= Hears::kBackEnd) heard.back_end = now;
      if (hears <= Hears::kRelays) heard.relay = now;
      log.note(now, kStep * idle_percent / 100, heard);
    }
  }

  void pause(Duration time) {
    log.note_pause(now, now + time);
    log.note(now += time, {}, heard);
  }

  Batch lacking(std::uint32_t segment, Range slots = {0, 10}) const {
    Batch batch{
        .segment = segment, .outcomes = {{0, Cause::kFeed}}, .missing_slots = RangeSet(slots)};
    log.explain(batch, schedule, origin);
    return batch;
  }

  const FeedSchedule schedule{Scenario{.segments = 100, .budget = 10, .spread_ms = 0}};
  const Instant origin{1s};
  Instant now = origin - 4s;
  ContactLog log{now};
  SignsOfLife heard{now, now, now};
};

TEST_F(ContactLogTest, ALongSilenceExcusesTheSlotsOnWhoseWayItLayAndNoOthers) {
  pass(3s, Hears::kNobody);
  pass(5s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kCut);
  EXPECT_EQ(lacking(5).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, OnlyALongSilenceNamesCollectorsThatCanProveIt) {
  for (int turn = 0; turn < 4; ++turn) {
    pass(950ms, Hears::kNobody);
    pass(50ms, Hears::kBackEnd);
  }
  EXPECT_EQ(lacking(2).excuse, Excuse::kCut);
  EXPECT_EQ(lacking(2).collectors, 0);
  pass(4s, Hears::kNobody);
  EXPECT_NE(lacking(6).collectors, 0);
}

TEST_F(ContactLogTest, WhatIsReadOnWakingDoesNotPartAPauseFromTheCutThatFollows) {
  pause(3500ms);
  pass(50ms, Hears::kBackEnd);
  pass(1400ms, Hears::kNobody);
  EXPECT_EQ(lacking(4).excuse, Excuse::kCut);
  EXPECT_NE(lacking(4).collectors, 0);
}

TEST_F(ContactLogTest, ABriefWaitForTheNetworkIsNotTheHostsOwnDelayAsFarAsItSatIdle) {
  const auto excused = [&](Duration in_vain, int idle_percent, Duration handshake) {
    log = ContactLog(now);
    pass(in_vain, Hears::kNobody, idle_percent);
    heard.connected_relay = now;
    pass(handshake, Hears::kNobody);
    heard.guide = now + 1ms;
    pass(50ms, Hears::kRelays);
    heard.guide = heard.relay = now;
    return log.unhindered_from() - log.started();
  };
  EXPECT_EQ(excused(500ms, 80, 50ms), 400ms);
  EXPECT_EQ(excused(500ms, 0, 50ms), 0ms);
  EXPECT_EQ(excused(100ms, 90, 300ms), 0ms) << "it is merely far away";
}

TEST_F(ContactLogTest, ABriefPauseIsLeftOutOfTheHostsOwnDelayAndExcusesNothing) {
  log = ContactLog(now);
  log.note_brief_pause(now + 50ms, now + 270ms);
  log.note(now += 300ms, {}, heard);
  EXPECT_EQ(log.own_delay(log.started(), now), 80ms);
  EXPECT_FALSE(log.may_have_paused(log.started(), now));
  pause(1s);
  EXPECT_EQ(log.own_delay(log.started(), now), 80ms) << "nor does it come back with the holdup";
}

TEST_F(ContactLogTest, APauseIsLeftOutOfTheHostsOwnDelayAndTheHoldupAroundItIsNot) {
  log = ContactLog(now);
  log.note_pause(now + 2s, now + 7s);
  log.note(now += 8s, {}, heard);
  EXPECT_EQ(log.own_delay(log.started(), now), 3s);
  EXPECT_EQ(log.longest_holdup(log.started(), now), 3s);
  EXPECT_EQ(log.own_delay(log.started() + 1500ms, now), 1500ms) << "the run began only then";
  EXPECT_EQ(log.own_delay(log.started(), log.started() + 1s), 1s) << "the run ended then";
  EXPECT_EQ(log.own_delay(now + 1s, now), 0s);
}

TEST_F(ContactLogTest, AWaitForAGuideKeepsTheHoldupBeforeItAndAddsNoneOfItsOwn) {
  log = ContactLog(now);
  log.note(now += 600ms, {}, heard);
  pass(5s, Hears::kNobody, 70);
  log.note(now += 700ms, {}, heard);
  pass(1s, Hears::kNobody, 70);
  ASSERT_EQ(log.waited_until(), now);
  EXPECT_EQ(log.own_delay(log.started(), now), 600ms);
}

TEST_F(ContactLogTest, ItSaysWhetherRelaysWereHeard) {
  pass(3s, Hears::kRelays);
  EXPECT_EQ(lacking(2).excuse, Excuse::kCutWithRelays);
}

TEST_F(ContactLogTest, AShortCutThatRunsIntoAPauseIsOneStretchAway) {
  pass(1200ms, Hears::kNobody);
  pause(1200ms);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2, {0, 3}).excuse, Excuse::kCut);
}

TEST_F(ContactLogTest, BriefPausesAddUpIfTheHostHardlyRanBetweenThem) {
  for (int turn = 0; turn < 4; ++turn) {
    pause(1400ms);
    pass(50ms, Hears::kBackEnd);
  }
  EXPECT_EQ(lacking(2).excuse, Excuse::kPause);
  EXPECT_EQ(lacking(3).excuse, Excuse::kPause);
}

TEST_F(ContactLogTest, ButNotIfAWorkingFeedWouldHaveCaughtUp) {
  for (int turn = 0; turn < 4; ++turn) {
    pause(1200ms);
    pass(600ms, Hears::kBackEnd);
  }
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
  EXPECT_EQ(lacking(3).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, SlotsThatACutOnlyHeldUpAreClaimedToo) {
  pass(2900ms, Hears::kNobody);
  pass(2s, Hears::kBundles);
  Batch batch{.segment = 2, .outcomes = {{0, Cause::kMissed}}};
  log.explain(batch, schedule, origin,
              {RangeSet({0, 9}), schedule.timeline().block_end(batch.segment)});
  EXPECT_EQ(batch.excuse, Excuse::kCut);
}

TEST_F(ContactLogTest, APauseThatTheLeadAbsorbsExcusesNoSlot) {
  pause(1200ms);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, NorDoesItLengthenTheWaitForAnAnswerIntoACut) {
  pass(450ms, Hears::kNobody);
  pause(1200ms);
  pass(2s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, APauseDoesNotExcuseAFeedThatWasDryBesideIt) {
  pass(1100ms, Hears::kBackEnd);
  pause(1900ms);
  pass(2s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
  EXPECT_EQ(lacking(3).excuse, Excuse::kPause);
}

TEST_F(ContactLogTest, NorOneThatHadFailedThoughItsFullLinkMakesSilencesAroundThePause) {
  log.note_feed_behind(true);
  pass(2900ms, Hears::kBundles);
  pass(200ms, Hears::kNobody);
  pause(1600ms);
  pass(500ms, Hears::kNobody);
  pass(3s, Hears::kBundles);
  for (const std::uint32_t segment : {4, 5}) {
    EXPECT_EQ(lacking(segment, {3, 10}).excuse, Excuse::kNone);
    EXPECT_TRUE(lacking(segment, {3, 10}).partly_away);
  }
}

TEST_F(ContactLogTest, NotEvenIfThoseSilencesCoverTheRestOfTheWay) {
  log.note_feed_behind(true);
  pass(2400ms, Hears::kBundles);
  pass(700ms, Hears::kRelays);
  pause(1600ms);
  pass(2500ms, Hears::kNobody);
  for (const std::uint32_t segment : {5, 6}) {
    EXPECT_EQ(lacking(segment).excuse, Excuse::kNone);
    EXPECT_EQ(lacking(segment).silent_collectors, 0);
    EXPECT_TRUE(lacking(segment).partly_away);
  }
}

TEST_F(ContactLogTest, ButAFullLinkTakesNothingFromAPauseThatCoversTheWayOrFromALongCut) {
  log.note_feed_behind(true);
  pass(2900ms, Hears::kBundles);
  pause(3200ms);
  pass(2s, Hears::kBundles);
  EXPECT_EQ(lacking(5).excuse, Excuse::kPause);
  pass(7s, Hears::kNobody);
  EXPECT_EQ(lacking(13).excuse, Excuse::kCut);
}

TEST_F(ContactLogTest, NorOneThatSeemedToCatchUpForAMomentAsABlockEnded) {
  log.note_feed_behind(true);
  pass(3s, Hears::kBundles);
  log.note_feed_behind(false);
  pass(100ms, Hears::kBundles);
  pause(2100ms);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(5).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, ButAFeedThatHasRecoveredTakesNothingFromALaterExcuse) {
  log.note_feed_behind(true);
  pass(3s, Hears::kBundles);
  log.note_feed_behind(false);
  pass(2100ms, Hears::kBundles);
  pause(2100ms);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(7).excuse, Excuse::kPause);
}

TEST_F(ContactLogTest, NorDoesOneThatFailedBeforeALongCutWheneverThatHeals) {
  log.note_feed_behind(true);
  pass(3s, Hears::kBackEnd);
  pass(12'850ms, Hears::kNobody);
  pass(500ms, Hears::kBackEnd);
  EXPECT_EQ(lacking(15).excuse, Excuse::kCut);
  EXPECT_EQ(lacking(4).excuse, Excuse::kNone) << "the failure met its way";
}

TEST_F(ContactLogTest, NorDoesOneThatIsBehindOnlyForTheTimeAway) {
  log.note_feed_behind(true);
  pass(4500ms, Hears::kRelays);
  pass(700ms, Hears::kBundles);
  EXPECT_EQ(lacking(4).excuse, Excuse::kCutWithRelays);
  log.note_feed_behind(false);
  pass(1800ms, Hears::kBundles);
  log.note_feed_behind(true);
  for (int turn = 0; turn < 30; ++turn) {
    pause(1400ms);
    pass(100ms, Hears::kBackEnd);
  }
  EXPECT_EQ(lacking(50).excuse, Excuse::kPause);
}

TEST_F(ContactLogTest, AHostThatIsShortOfCpuMissesItsSlotsWhetherOrNotItHearsAnybody) {
  pass(3s, Hears::kNobody, 10);
  pass(3s, Hears::kBackEnd, 10);
  for (const std::uint32_t segment : {2, 5}) {
    EXPECT_EQ(lacking(segment).excuse, Excuse::kNone);
    EXPECT_EQ(lacking(segment).outcomes[0].cause, Cause::kMissed);
  }
}

TEST_F(ContactLogTest, NorIsItCutOffWhileItLinksUpAgain) {
  pass(4s, Hears::kNobody, 0);
  pass(1s, Hears::kNobody);
  pass(1s, Hears::kBundles);
  EXPECT_EQ(lacking(5).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, NorDoesAWaitForTheCpuLengthenABriefCut) {
  pass(1200ms, Hears::kNobody);
  pass(1s, Hears::kNobody, 0);
  pass(100ms, Hears::kNobody);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2, {0, 2}).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, NorOneThatOverlapsAPause) {
  pass(850ms, Hears::kRelays);
  pause(500ms);
  pass(1s, Hears::kRelays, 0);
  pass(100ms, Hears::kRelays);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2, {0, 2}).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, NorDoPeersThatAreSlowToShakeHands) {
  pass(1300ms, Hears::kNobody);
  heard.connected_back_end = now;
  pass(1200ms, Hears::kNobody);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2, {0, 5}).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, NorAreSlowFirstHandshakesACutWhileThePeersKernelAnswers) {
  log = ContactLog(now += 1800ms);
  for (const Duration wait : {50ms, 1100ms, 1100ms, 1100ms}) {
    pass(wait, Hears::kNobody);
    heard.connected_back_end = now;
  }
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(4).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, ARestartWhoseHandshakesTakeASecondLeavesNoDoubt) {
  log = ContactLog(now += 1800ms);
  pass(250ms, Hears::kNobody);
  heard.connected_back_end = now;
  pass(800ms, Hears::kNobody);
  pass(3s, Hears::kBundles);
  EXPECT_NE(lacking(2).collectors, 0);
  EXPECT_FALSE(lacking(2).partly_away);
}

TEST_F(ContactLogTest, ACutDuringTheFirstHandshakesIsClaimed) {
  log = ContactLog(now += 1800ms);
  pass(50ms, Hears::kNobody);
  heard.connected_back_end = now;
  pass(4s, Hears::kNobody);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(4).excuse, Excuse::kCut);
}

TEST_F(ContactLogTest, ButAfterALongCutTheHandshakesArePartOfIt) {
  pass(1600ms, Hears::kNobody, 60);
  heard.connected_back_end = now;
  pass(1400ms, Hears::kNobody);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kCut);
  EXPECT_NE(lacking(2).collectors, 0);
}

TEST_F(ContactLogTest, TheTimeBeforeItsStartExcusesAHostOnlyIfTheFeedWasNotDrySince) {
  log = ContactLog(now += 1800ms);
  pass(5s, Hears::kBackEnd);
  EXPECT_EQ(lacking(1).excuse, Excuse::kDown);
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, AHandshakeIsNoWaitForAParentButItsSilenceBesideOthersIs) {
  log = ContactLog(now += 1s);
  pass(350ms, Hears::kNobody);
  pass(200ms, Hears::kBackEnd);
  EXPECT_LT(log.waited_until(), log.started());
  pass(200ms, Hears::kBackEnd);
  EXPECT_EQ(log.waited_until(), now);
}

TEST_F(ContactLogTest, AHostThatIsCutOffSoonAfterItsStartClaimsTheCut) {
  log = ContactLog(now += 1s);
  pass(100ms, Hears::kBackEnd);
  pass(7s, Hears::kNobody);
  EXPECT_EQ(lacking(2).excuse, Excuse::kCut);
}

TEST_F(ContactLogTest,
       ABriefPauseLeavesItPartlyAwayUnlessTheFeedWasDryForLongerThanTheLeadAbsorbs) {
  pass(1100ms, Hears::kBackEnd);
  pause(1200ms);
  pass(4s, Hears::kBackEnd);
  EXPECT_TRUE(lacking(1).partly_away);
  EXPECT_FALSE(lacking(2).partly_away);
  EXPECT_FALSE(lacking(5).partly_away);
}

TEST_F(ContactLogTest, SoDoesALongSilenceInWhichItWasBusy) {
  pass(3s, Hears::kNobody, 10);
  pass(3s, Hears::kBackEnd, 10);
  EXPECT_TRUE(lacking(2).partly_away);
  EXPECT_FALSE(lacking(5).partly_away);
}

TEST_F(ContactLogTest, ButNotOneInWhichItHardlyGotToLook) {
  for (int look = 0; look < 3; ++look) log.note(now += 1s, {}, heard);
  EXPECT_FALSE(lacking(2).partly_away);
}

TEST_F(ContactLogTest, AStallThatMayHaveBeenOverloadIsNoExcuse) {
  log.note_stall(now, now + 3s);
  log.note(now += 3s, {}, heard);
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
  EXPECT_TRUE(lacking(2).partly_away);
  EXPECT_FALSE(log.was_paused(origin, now));
  EXPECT_TRUE(log.may_have_paused(origin, now));
  EXPECT_EQ(log.unhindered_from(), now);
}

TEST_F(ContactLogTest, ACutStillExcusesWhenAPauseInItDoesNotCount) {
  pause(2500ms);
  pass(1500ms, Hears::kNobody);
  Batch batch = lacking(2);
  EXPECT_EQ(batch.excuse, Excuse::kPause);
  log.explain(batch, schedule, origin, {}, /*counts_pauses=*/false);
  EXPECT_EQ(batch.excuse, Excuse::kCut);
  EXPECT_NE(batch.collectors, 0);
}

}  // namespace
}  // namespace layercast
