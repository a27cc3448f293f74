#include "cluster/evidence/gap_watch.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>
#include <vector>

#include "support/test_clock.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

const Scenario kShortDeadline{.deadline_ms = 200};

void spin_for(Duration time) {
  for (const Instant end = BootClock::now() + time; BootClock::now() < end;) {
  }
}

TEST(GapWatch, TimeSpentNeitherRunningNorQueuedIsAGap) {
  GapWatch watch(shortest_pause_in(kShortDeadline));
  const Instant before = BootClock::now();
  watch.excuse(20ms);
  std::this_thread::sleep_for(600ms);

  const std::optional<Instant> since = watch.find_gap();
  ASSERT_TRUE(since);
  EXPECT_LE(*since, before + 20ms);
  EXPECT_FALSE(watch.find_gap());
}

TEST(GapWatch, ChosenSleepIsNoGap) {
  const TestClock clock;
  TestClock::hold();
  GapWatch watch(shortest_pause_in(kShortDeadline));
  watch.excuse(300ms);
  TestClock::advance(301ms);
  EXPECT_FALSE(watch.find_gap());
}

TEST(GapWatch, StarvationIsNoGap) {
  std::jthread([] {
    cpu_set_t one_core{};
    CPU_SET(sched_getcpu(), &one_core);
    ASSERT_EQ(sched_setaffinity(0, sizeof one_core, &one_core), 0);
    std::vector<std::jthread> rivals(8);
    for (std::jthread& rival : rivals) rival = std::jthread(spin_for, 500ms);
    GapWatch watch(shortest_pause_in(kShortDeadline));
    spin_for(500ms);
    EXPECT_FALSE(watch.find_gap());
  }).join();
}

}  // namespace
}  // namespace layercast
