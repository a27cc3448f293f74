#include "cluster/tower/send_log.h"

#include <gmock/gmock.h>

#include <map>

#include "cluster/feed/timing.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A tower that sends one slot at every beat, and ten to a segment.
class SendLogTest : public testing::Test {
 protected:
  SendLogTest() { log.note_contact(now, now); }

  void pass(Duration time, bool in_reach = true, Duration to_spare = kLead) {
    for (const Instant end = now + time; now < end; ++next) {
      log.sent(Range::only(next), schedule.air_time(next) - to_spare, now);
      now += kBeat;
      if (in_reach) heard_at = now;
      log.note_contact(heard_at, now);
      while (const auto record = log.take_record(next + 1)) {
        ASSERT_TRUE(records.emplace(record->segment, record->slots).second);
      }
    }
  }

  const FeedSchedule schedule{Scenario{.segments = 100, .budget = 10}};
  SendLog log{schedule};
  Instant now{1h};
  Instant heard_at = now;
  SlotNumber next = 0;
  std::map<std::uint32_t, RangeSet> records;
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
  pass(500ms);
  EXPECT_THAT(records, testing::ElementsAre(record(0, {0, 6}), record(3, {6, 10})));
}

TEST_F(SendLogTest, NorForSlotsThatLeftWithLittleTimeToSpare) {
  pass(1300ms, true, kLead / 4);
  pass(700ms);
  EXPECT_THAT(records, testing::ElementsAre(record(1, {3, 10})));
}

}  // namespace
}  // namespace layercast
