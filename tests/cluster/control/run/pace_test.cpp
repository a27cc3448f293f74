#include "cluster/control/run/pace.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

// In 100 s, on a loop that looks every 20 ms.
int jobs_of(Duration length) {
  Pace pace;
  int jobs = 0;
  for (Instant now; now < Instant(100s); now += 20ms) {
    if (!pace.is_due(now)) continue;
    pace.note_job(now, now + length);
    now += length;
    ++jobs;
  }
  return jobs;
}

TEST(Pace, LeavesTheLoopFourFifthsOfItsTime) { EXPECT_EQ(jobs_of(800ms), 25); }

TEST(Pace, NeverHoldsUpAQuickJob) { EXPECT_EQ(jobs_of(5ms), 4000); }

}  // namespace
}  // namespace layercast
