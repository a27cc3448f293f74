#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "os/clock_source.h"

namespace layercast {

// While it lives, it is this process's BootClock. It runs at the true rate, but leaves out the time
// in which the whole process stood still, as in a stall of the machine. A thread of its own keeps
// reading it, so a product that blocks gains nothing. One that starves that thread of CPU does.
// A test can also move it by hand.
// It does not suit a test that shares instants with another process.
class TestClock {
 public:
  TestClock() {
    time = BootClock::now().time_since_epoch().count();
    read_at = std::chrono::steady_clock::now();
    resume();
    set_clock_source(read);
  }
  ~TestClock() { set_clock_source(nullptr); }

  static void advance(Duration step) { time.fetch_add(step.count(), kOrder); }
  // No time limit by BootClock passes between these two.
  static void hold() { longest_step.store({}, kOrder); }
  static void resume() { longest_step.store(kShortestStall, kOrder); }

 private:
  static constexpr Duration kShortestStall = std::chrono::milliseconds(20);
  // A stronger order would hide the product's races from ThreadSanitizer.
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;

  static Instant read() {
    const auto now = std::chrono::steady_clock::now();
    auto last = read_at.load(kOrder);
    while (last < now && !read_at.compare_exchange_weak(last, now, kOrder)) {
    }
    const auto step = std::clamp<Duration>(now - last, {}, longest_step.load(kOrder));
    return Instant(Duration(time.fetch_add(step.count(), kOrder)) + step);
  }

  static inline std::atomic<Duration::rep> time;
  static inline std::atomic<std::chrono::steady_clock::time_point> read_at;
  static inline std::atomic<Duration> longest_step;

  std::jthread witness_{[](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kShortestStall / 4)) {
      BootClock::now();
    }
  }};
};

}  // namespace layercast
