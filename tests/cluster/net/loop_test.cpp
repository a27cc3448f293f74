#include "cluster/net/loop.h"

#include <gtest/gtest.h>

#include <csignal>

#include "cluster/net/worker.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(Loop, ATimerFiresOnceAndADroppedOneNever) {
  Loop loop;
  int fired = 0;
  int beats = 0;
  const Subscription kept = loop.after(1ms, [&] { ++fired; });
  loop.after(0ms, [&] { fired += 100; }).reset();
  const Subscription beat = loop.every(2ms, [&] { ++beats; });
  ASSERT_TRUE(loop.run_until([&] { return beats >= 5; }, kPatience));
  EXPECT_EQ(fired, 1);
}

TEST(Loop, ACallbackMayEndItsOwnSubscription) {
  Loop loop;
  int beats = 0;
  Subscription beat;
  beat = loop.every(1ms, [&] {
    beat.reset();
    ++beats;
  });
  ASSERT_TRUE(loop.run_until([&] { return beats > 0; }, kPatience));
  EXPECT_FALSE(loop.run_until([&] { return beats > 1; }, 20ms));
}

TEST(Loop, AWaitSucceedsOnWhatHeldOnlyForAMoment) {
  Loop loop;
  const Subscription beat = loop.every(1ms, [] {});
  for (const int moment : {1, 3}) {
    int asked = 0;
    EXPECT_TRUE(loop.run_until([&] { return ++asked == moment; }, kPatience));
    EXPECT_EQ(asked, moment);
  }
}

TEST(Loop, HearsSignals) {
  Loop loop;
  bool heard = false;
  const Subscription watch = loop.on_signal(SIGUSR1, [&] { heard = true; });
  raise(SIGUSR1);
  EXPECT_TRUE(loop.run_until([&] { return heard; }, kPatience));
}

TEST(Worker, RunsJobsInOrderAndThrowsTheirErrorsOnTheLoop) {
  Loop loop;
  Worker worker(loop);
  std::string order;
  worker.submit([] {}, [&] { order += "1"; });
  worker.submit([] {}, [&] { order += "2"; });
  worker.submit([] { throw MachineFailure("the disk is full"); }, [&] { order += "3"; });
  EXPECT_THROW(loop.run(), MachineFailure);
  EXPECT_EQ(order, "12");
}

}  // namespace
}  // namespace layercast
