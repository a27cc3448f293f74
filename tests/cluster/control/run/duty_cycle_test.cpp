#include "cluster/control/run/duty_cycle.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

// In 100 s, on a loop that looks every 20 ms.
int jobs_of(Duration length) {
  DutyCycle cycle;
  int jobs = 0;
  for (Instant now; now < Instant(100s); now += 20ms) {
    if (!cycle.is_due(now)) continue;
    cycle.note_job(now, now + length);
    now += length;
    ++jobs;
  }
  return jobs;
}

TEST(DutyCycle, LeavesTheLoopFourFifthsOfItsTime) { EXPECT_EQ(jobs_of(800ms), 25); }

TEST(DutyCycle, NeverHoldsUpAQuickJob) { EXPECT_EQ(jobs_of(5ms), 4000); }

}  // namespace
}  // namespace layercast
