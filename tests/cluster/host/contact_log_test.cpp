#include "cluster/host/contact_log.h"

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
    log.explain(batch, origin);
    return batch;
  }

  const FeedSchedule schedule{Scenario{.segments = 100, .budget = 10, .spread_ms = 0}};
  ContactLog log{schedule};
  const Instant origin{1s};
  Instant now = origin - 4s;
  SignsOfLife heard{now, now, now};
};

TEST_F(ContactLogTest, ALongSilenceExcusesTheSlotsOnWhoseWayItLayAndNoOthers) {
  pass(3s, Hears::kNobody);
  pass(5s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kCut);
  EXPECT_EQ(lacking(5).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, ItSaysWhetherRelaysWereHeard) {
  pass(3s, Hears::kRelays);
  EXPECT_EQ(lacking(2).excuse, Excuse::kCutWithRelays);
}

TEST_F(ContactLogTest, ShortSilencesAndPausesDoNotAddUp) {
  for (int turn = 0; turn < 2; ++turn) {
    pass(1200ms, Hears::kNobody);
    pause(1200ms);
    pass(50ms, Hears::kBackEnd);
  }
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
  EXPECT_EQ(lacking(3).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, APauseThatTheLeadAbsorbsExcusesNoSlot) {
  pause(1200ms);
  pass(3s, Hears::kBundles);
  EXPECT_EQ(lacking(2).excuse, Excuse::kNone);
}

TEST_F(ContactLogTest, NorDoesItLengthenASilenceIntoACut) {
  pass(700ms, Hears::kNobody);
  pause(700ms);
  pass(700ms, Hears::kNobody);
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

TEST_F(ContactLogTest, SilenceCountsOnlyFromTheHostsStart) {
  ContactLog fresh(schedule);
  fresh.note(origin + 2s, 0s, {});
  fresh.note(origin + 3s, 1s, {});
  Batch batch{.segment = 2, .missing_slots = RangeSet({9, 10})};
  fresh.explain(batch, origin);
  EXPECT_EQ(batch.excuse, Excuse::kNone);
}

}  // namespace
}  // namespace layercast
