#include "cluster/control/supervisor/order_clock.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 7;

// Run time 0 is at 100 s of this machine's clock.
class OrderClockTest : public testing::Test {
 protected:
  OrderClockTest() { clock.date(kRun, 0s, Instant(100s)); }

  // Of an order that says 9 s, and comes 13 s after the start.
  double date_of_a_late_order(RunId run = kRun) {
    return to_seconds(clock.date(run, 9s, Instant(113s)));
  }

  Loop loop;
  OrderClock clock{loop};
};

TEST_F(OrderClockTest, NoOrderPutsItBack) {
  clock.date(kRun, 3s, Instant(107s));
  EXPECT_NEAR(date_of_a_late_order(), 13, 0.01);
}

TEST_F(OrderClockTest, AReadingPutsItBack) {
  clock.take(kRun, {Instant(106s), 2s});
  EXPECT_NEAR(date_of_a_late_order(), 9, 0.01);
}

TEST_F(OrderClockTest, AnOrderCanStillBeLateAfterThat) {
  clock.take(kRun, {Instant(106s), 4s});
  EXPECT_NEAR(date_of_a_late_order(), 11, 0.01);
}

TEST_F(OrderClockTest, ASlowQuestionDoesNotPutItForward) {
  clock.take(kRun, {Instant(106s), 8s});
  EXPECT_NEAR(date_of_a_late_order(), 13, 0.01);
}

TEST_F(OrderClockTest, AReadingCannotUndoWhatAnOrderShowedOfItsOwnFreeze) {
  clock.date(kRun, 8s, Instant(106s));
  clock.take(kRun, {Instant(105s), 5s});
  EXPECT_NEAR(date_of_a_late_order(), 15, 0.01);
}

TEST_F(OrderClockTest, EachRunHasItsOwnTime) {
  clock.take(kRun + 1, {Instant(106s), 2s});
  EXPECT_NEAR(date_of_a_late_order(), 13, 0.01);
  EXPECT_NEAR(date_of_a_late_order(kRun + 1), 9, 0.01);
}

}  // namespace
}  // namespace layercast
