#include "core/base/parallel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <latch>
#include <mutex>
#include <set>
#include <stdexcept>
#include <thread>
#include <vector>

namespace layercast {
namespace {

constexpr std::size_t kThreads = 4;

class Parallel : public ::testing::Test {
 protected:
  ~Parallel() override { use_threads(before_); }

 private:
  std::size_t before_ = use_threads(kThreads);
};

TEST_F(Parallel, TakesEachTurnOnceAlsoNestedUnderALock) {
  std::mutex mutex;
  std::vector<int> turns(10'000);
  in_parallel(100, kThreads, [&](std::size_t outer) {
    const std::lock_guard lock(mutex);
    in_parallel(100, kThreads, [&](std::size_t inner) { ++turns[100 * outer + inner]; });
  });
  EXPECT_EQ(std::ranges::count(turns, 1), turns.size());
}

TEST_F(Parallel, TurnsRunAtOnceOnThreadsThatAreKeptAndTakeNoSignals) {
  const std::thread::id caller = std::this_thread::get_id();
  std::atomic<std::size_t> helpers = 0;
  for (int loop = 0; loop < 200; ++loop) {
    std::latch all_begun(kThreads);
    in_parallel(kThreads, kThreads, [&](std::size_t /*index*/) {
      all_begun.arrive_and_wait();
      thread_local bool is_counted = false;
      if (std::this_thread::get_id() == caller || is_counted) return;
      is_counted = true;
      ++helpers;
      sigset_t blocked;
      pthread_sigmask(SIG_SETMASK, nullptr, &blocked);
      EXPECT_EQ(sigismember(&blocked, SIGTERM), 1);
    });
  }
  EXPECT_LE(helpers, kThreads);
}

TEST_F(Parallel, KeepsToTheThreadsThatItIsAllowed) {
  const auto threads_in_loop = [](std::size_t most_at_once) {
    std::vector<std::thread::id> takers(1000);
    in_parallel(takers.size(), most_at_once, [&](std::size_t index) {
      std::this_thread::yield();
      takers[index] = std::this_thread::get_id();
    });
    return std::set(takers.begin(), takers.end());
  };
  EXPECT_LE(threads_in_loop(2).size(), 2);
  use_threads(1);
  EXPECT_EQ(threads_in_loop(kThreads), std::set{std::this_thread::get_id()});
}

TEST_F(Parallel, ThrowsOnOnceTheTurnsThatHadBegunHaveEnded) {
  std::latch all_begun(kThreads);
  std::atomic<std::size_t> ended = 0;
  const auto fail = [&](std::size_t index) {
    if (index < kThreads) all_begun.arrive_and_wait();
    ++ended;
    throw std::runtime_error("no");
  };
  EXPECT_THROW(in_parallel(100, kThreads, fail), std::runtime_error);
  EXPECT_EQ(ended, kThreads);
}

}  // namespace
}  // namespace layercast
