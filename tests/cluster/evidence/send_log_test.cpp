#include "cluster/evidence/send_log.h"

#include <gmock/gmock.h>

#include <map>

#include "cluster/feed/timing.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A tower that sends one slot at every beat, and ten to a segment.
class SendLogTest : public testing::Test {
 protected:
  SendLogTest() { log.note_contact(now, answers, now); }

  void pass(Duration time, bool in_reach = true, Duration to_spare = kLead) {
    for (const Instant end = now + time; now < end; ++next) {
      log.sent(Range::only(next), schedule.air_time(next) - to_spare, now);
      now += kBeat;
      if (in_reach) heard_at = now;
      for (std::size_t i = 0; i < answering; ++i) answers.at(i) = now;
      log.note_contact(heard_at, answers, now);
      while (const auto record = log.take_record(next + 1)) {
        collectors[record->segment] = record->collectors;
        all.push_back(*record);
        if (record->slots.empty()) continue;
        ASSERT_TRUE(records.emplace(record->segment, record->slots).second);
      }
    }
  }

  const FeedSchedule schedule{Scenario{.segments = 100, .budget = 10}};
  Instant now{1h};
  SendLog log{schedule, now};
  AnswerTimes answers{};
  std::size_t answering = 0;  // So many collectors, from the first.
  std::map<std::uint32_t, CollectorSet> collectors;
  Instant heard_at = now;
  SlotNumber next = 0;
  std::map<std::uint32_t, RangeSet> records;
  std::vector<SendRecord> all;
};

auto record(std::uint32_t segment, Range slots) { return testing::Pair(segment, RangeSet(slots)); }

TEST_F(SendLogTest, EachSegmentGetsOneRecordOnceItIsWhollySent) {
  pass(2500ms);
  EXPECT_THAT(records, testing::ElementsAre(record(0, {0, 10}), record(1, {0, 10})));
}

TEST_F(SendLogTest, TheQuietBetweenTwoSignsOfLifeIsNoCut) {
  pass(1200ms, false);
  EXPECT_THAT(records, testing::IsEmpty());
  pass(kBeat);
  EXPECT_THAT(records, testing::ElementsAre(record(0, {0, 10})));
}

TEST_F(SendLogTest, ATowerThatIsCutOffVouchesForNothingFromTheLastSignOfLife) {
  pass(500ms);
  pass(3s, false);
  pass(800ms);
  EXPECT_THAT(records, testing::ElementsAre(record(0, {0, 6}), record(3, {6, 10})));
  EXPECT_EQ(all.at(0).blind_slots, RangeSet({6, 10}));
}

TEST_F(SendLogTest, SlotsThatLeftWithLittleTimeToSpareAreListedApart) {
  pass(1300ms, true, kLead / 4);
  pass(1s);
  EXPECT_THAT(records, testing::ElementsAre(record(1, {3, 10})));
  EXPECT_EQ(all.at(1).late_slots, RangeSet({0, 3}));
}

TEST_F(SendLogTest, ASegmentOfWhichNothingWasSentHasARecordThatSaysSo) {
  next = 10;
  pass(2s);
  EXPECT_EQ(all.at(0), SendRecord());
}

TEST_F(SendLogTest, ARecordNamesTheCollectorsThatKeptAnsweringAllAlongItsBlocksWay) {
  answering = 3;
  pass(3s);
  answering = 1;
  pass(1500ms);
  answering = 2;
  pass(3s);
  using testing::Pair;
  EXPECT_THAT(collectors, testing::ElementsAre(Pair(0, 0b111), Pair(1, 0b001), Pair(2, 0b001),
                                               Pair(3, 0b001), Pair(4, 0b001), Pair(5, 0b011)));
  EXPECT_EQ(all.at(3).storing, 0b001);
  EXPECT_EQ(all.at(4).storing, 0b011);
}

TEST_F(SendLogTest, ButNoneForABlockThatWasOnItsWayBeforeTheTowerStarted) {
  answering = 3;
  next = 8;
  pass(4s);
  EXPECT_EQ(collectors.at(0), 0);
  EXPECT_EQ(all.at(0).storing, 0b111);
  EXPECT_EQ(collectors.at(1), 0b111);
}

TEST_F(SendLogTest, ATowersOwnPauseIsNoBreakInTheirAnswers) {
  answering = 1;
  pass(500ms);
  now += 1200ms;
  log.note_contact(heard_at, answers, now);
  pass(3s);
  EXPECT_EQ(collectors.at(0), 1);
}

TEST_F(SendLogTest, AnAnswerThatWaitedThroughItsPauseProvesNoLaterLife) {
  answering = 1;
  pass(1500ms);
  now += 1200ms;
  pass(kBeat);
  answering = 0;
  pass(3s);
  EXPECT_EQ(collectors.at(0), 0);
}

}  // namespace
}  // namespace layercast
