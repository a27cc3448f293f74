#include "os/thread_usage.h"

#include <gtest/gtest.h>

#include <thread>

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr ThreadUsage kBefore{.running = 1s, .sampled = 1s, .tick = 4ms, .sleeps = 7};

TEST(ThreadUsage, OwnTimeIsTheSchedulersUnlessTheTicksShowThatSomeWasStolen) {
  EXPECT_EQ(own_time_between(kBefore, {1051ms, 1048ms, 4ms, 7}), 51ms);
  EXPECT_EQ(own_time_between(kBefore, {1051ms, 1052ms, 4ms, 7}), 51ms);
  EXPECT_EQ(own_time_between(kBefore, {1400ms, 1008ms, 4ms, 7}), 12ms);
}

TEST(ThreadUsage, TellsNothingAfterASleepOrWhereSleepsAreNotCounted) {
  EXPECT_EQ(own_time_between(kBefore, {1001ms, 1s, 4ms, 8}), std::nullopt);
  EXPECT_EQ(own_time_between({}, {}), std::nullopt);
}

TEST(ThreadUsage, TheKernelCountsWorkOnBothClocksAndEachSleep) {
  const ThreadUsage first = thread_usage();
  ASSERT_GT(first.tick, 0s);
  ThreadUsage worked = first;
  while (worked.sampled < first.sampled + 2 * first.tick) worked = thread_usage();
  EXPECT_GT(worked.running, first.running);

  std::this_thread::sleep_for(100ms);
  const ThreadUsage slept = thread_usage();
  EXPECT_GT(slept.sleeps, worked.sleeps);
  EXPECT_EQ(own_time_between(worked, slept), std::nullopt);
}

}  // namespace
}  // namespace layercast
