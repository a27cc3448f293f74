#include "support/test_clock.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <string>

#include "os/process.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(TestClock, MovesOnlyByHandWhileItIsHeld) {
  const TestClock clock;
  TestClock::hold();
  const Instant before = BootClock::now();
  std::this_thread::sleep_for(200ms);
  TestClock::advance(1h);
  // A step that was under way may still be added.
  EXPECT_EQ((BootClock::now() - before) / 100ms, 1h / 100ms);
}

TEST(TestClock, RunsOnWhileOneThreadIsBlocked) {
  const TestClock clock;
  const Instant before = BootClock::now();
  for (int nap = 0; nap < 100; ++nap) std::this_thread::sleep_for(5ms);
  EXPECT_GT(BootClock::now() - before, 250ms);
}

TEST(TestClock, LeavesOutAStopOfTheWholeProcess) {
  const TestClock clock;
  const Instant before = BootClock::now();
  const auto truly_before = std::chrono::steady_clock::now();
  Child stopper(
      {.program = "/bin/sh",
       .arguments = {"-c", "kill -STOP $0; sleep 1; kill -CONT $0", std::to_string(getpid())}});
  while (!stopper.poll()) std::this_thread::sleep_for(1ms);
  const Duration counted = BootClock::now() - before;
  EXPECT_GT(std::chrono::steady_clock::now() - truly_before - counted, 500ms);
}

}  // namespace
}  // namespace layercast
