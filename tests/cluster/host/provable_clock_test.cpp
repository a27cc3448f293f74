#include <gtest/gtest.h>

#include "cluster/host/timeliness.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A host that decodes until 5 ms before each deadline, and gets a reading every 100 ms.
class ProvableClockTest : public testing::Test {
 protected:
  // Returns how many batches their readings did not confirm.
  int play(int segments, Duration looseness) {
    int unconfirmed = 0;
    for (; segments > 0; --segments, ++segment) {
      std::vector<ClockReading> readings;
      for (; now <= kZero + scenario.deadline_of(segment); now += 100ms) {
        readings = {{now, now - kZero + looseness}};
        timeliness.review(readings);
        const Instant before = origin;
        origin = timeliness.provable({kZero, kZero}, readings, now).earliest_start;
        EXPECT_LE(origin, kZero);
        EXPECT_LE(before - origin, 1ms);
      }
      timeliness.note_decoding(segment, origin, origin + scenario.deadline_of(segment) - 5ms);
      Batch batch{.segment = segment, .outcomes = {{1, Cause::kNone}}};
      timeliness.add_to(batch, readings, now);
      unconfirmed += batch.unconfirmed ? 1 : 0;
    }
    return unconfirmed;
  }

  static constexpr Instant kZero{1h};
  const Scenario scenario{};
  Timeliness timeliness{scenario};
  std::uint32_t segment = 0;
  Instant now = kZero;
  Instant origin = kZero;
};

TEST_F(ProvableClockTest, SlewsUntilLooseReadingsConfirmAndReturnsOnceTheyAreTight) {
  EXPECT_EQ(play(5, 1ms), 0);
  EXPECT_EQ(origin, kZero);
  EXPECT_LE(play(25, 200ms), 23);
  EXPECT_EQ(play(100, 200ms), 0);
  EXPECT_EQ(play(1, 1ms), 0);
  EXPECT_EQ(origin, kZero);
}

TEST_F(ProvableClockTest, StaysForABriefDelayAndForOneThatTheLeadCannotPay) {
  play(5, 1ms);
  EXPECT_EQ(play(1, 200ms), 1);
  EXPECT_EQ(origin, kZero);
  EXPECT_EQ(play(100, 700ms), 100);
  EXPECT_EQ(origin, kZero);
}

}  // namespace
}  // namespace layercast
