#include "cluster/host/contact_log.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

class ContactLogTest : public testing::Test {
 protected:
  ContactLogTest() { pass(2s, true, 90); }

  void pass(Duration time, bool hears, int idle_percent) {
    constexpr Duration kStep = 50ms;
    for (const Instant end = now + time; now < end;) {
      now += kStep;
      if (hears) heard_at = now;
      log.note(now, kStep * idle_percent / 100, heard_at);
    }
  }

  Contact between(Duration from, Duration to) const {
    return log.between(start + from, start + to);
  }

  ContactLog log;
  const Instant start{1h};
  Instant now = start;
  Instant heard_at;
};

TEST_F(ContactLogTest, ALongSilenceIsACutFromItsStartToItsEndAndNoFurther) {
  pass(3s, false, 90);
  pass(2s, true, 90);
  EXPECT_EQ(between(0s, 1900ms), Contact::kInTouch);
  EXPECT_EQ(between(0s, 2100ms), Contact::kCutOff);
  EXPECT_EQ(between(4900ms, 7s), Contact::kCutOff);
  EXPECT_EQ(between(5100ms, 7s), Contact::kInTouch);
}

TEST_F(ContactLogTest, ShortSilencesDoNotAddUp) {
  for (int turn = 0; turn < 3; ++turn) {
    pass(1200ms, false, 90);
    pass(50ms, true, 90);
  }
  EXPECT_EQ(between(2s, 5s), Contact::kInTouch);
}

TEST_F(ContactLogTest, AHostThatIsShortOfCpuIsStarvedWhetherOrNotItHearsAnybody) {
  pass(3s, false, 10);
  pass(3s, true, 10);
  EXPECT_EQ(between(2s, 5s), Contact::kStarved);
  EXPECT_EQ(between(5s, 8s), Contact::kStarved);
}

TEST_F(ContactLogTest, NorIsItCutOffWhileItLinksUpAgain) {
  pass(4s, false, 0);
  pass(1s, false, 90);
  pass(1s, true, 90);
  EXPECT_EQ(between(4s, 7s), Contact::kStarved);
}

TEST(ContactLog, SilenceCountsOnlyFromTheHostsStart) {
  ContactLog log;
  const Instant start(1h);
  log.note(start, 0s, Instant());
  log.note(start + 1s, 1s, Instant());
  EXPECT_EQ(log.between(start - 2s, start + 1s), Contact::kInTouch);
}

}  // namespace
}  // namespace layercast
