#include "cluster/receiver/wave_lane.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <future>

#include "cluster/host/processes.h"
#include "support/small_run.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

class LaneTest : public testing::Test {
 protected:
  WaveLane open(std::uint32_t number) const {
    return {Descriptor(dup(lanes.get())), number, scenario.times(), waves};
  }

  // To the kernel's locks, a thread with its own descriptors is another process.
  template <typename Deed>
  auto as_another(std::uint32_t number, Deed deed) {
    const int own = copies.emplace_back(dup(lanes.get())).get();
    return std::async(std::launch::async, [=, this] {
      EXPECT_EQ(unshare(CLONE_FILES), 0);
      WaveLane lane(Descriptor(own), number, scenario.times(), waves);
      return deed(lane);
    });
  }

  bool is_free(std::uint32_t number, Instant at) {
    return as_another(number, [at](WaveLane& lane) { return lane.enter(0, at); }).get();
  }

  // Returns once that one sleeps in lane 0, which it would do for minutes.
  std::future<bool> queue_up(std::uint32_t segment) {
    std::atomic<pid_t> thread = 0;
    std::future<bool> entered = as_another(0, [&thread, segment, this](WaveLane& lane) {
      EXPECT_FALSE(lane.enter(segment, now));
      thread = gettid();
      return lane.await_turn() && lane.enter(segment, now);
    });
    EXPECT_TRUE(soon([&] { return thread != 0 && status_of(thread, "State") == "S"; }));
    return entered;
  }

  Scenario scenario{.deadline_ms = 3'600'000, .spread_ms = 3'599'950};
  std::uint32_t waves = 2;
  const Descriptor lanes = make_lanes(2);
  std::vector<Descriptor> copies;  // ThreadSanitizer takes equal numbers for one descriptor.
  const Instant now{100h};
};

TEST_F(LaneTest, HoldsOneReceiverUntilItLeaves) {
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(0, now));
  EXPECT_FALSE(lane.await_turn());
  EXPECT_FALSE(is_free(0, now));
  EXPECT_TRUE(is_free(1, now));
  ASSERT_TRUE(lane.enter(1, now + 40ms));
  EXPECT_FALSE(is_free(0, now + 80ms));
  lane.leave();
  EXPECT_TRUE(is_free(0, now + 80ms));
}

TEST_F(LaneTest, OneThatStandsStillLosesItWithItsMargin) {
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(0, now));
  EXPECT_FALSE(is_free(0, now + 49ms));
  EXPECT_TRUE(is_free(0, now + 50ms));
}

TEST_F(LaneTest, OrSoonerWhereTheOthersCannotSpareThat) {
  scenario = {.segment_ms = 160, .deadline_ms = 160, .spread_ms = 0};
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(0, now));
  EXPECT_FALSE(is_free(0, now + 9ms));
  EXPECT_TRUE(is_free(0, now + 10ms));
}

// V162
TEST_F(LaneTest, OneThatCrawlsLosesItSoonAfterItsWave) {
  scenario = {.segment_ms = 1600, .deadline_ms = 1600, .spread_ms = 0};
  for (const std::uint32_t count : {2, 10, 40}) {
    for (const Duration pace : {1ms, 20ms, 99ms}) {
      waves = count;
      const Instant end = now + 1280ms / waves + 100ms;
      WaveLane lane = open(0);
      for (Instant at = now; at < end; at += pace) ASSERT_TRUE(lane.enter(0, at));
      EXPECT_FALSE(is_free(0, end - 1ms));
      EXPECT_TRUE(is_free(0, end));
      EXPECT_TRUE(lane.enter(0, end + pace));
      EXPECT_TRUE(is_free(0, end + pace));
      EXPECT_TRUE(is_free(1, end + pace));
      EXPECT_TRUE(lane.enter(1, end + pace));
      EXPECT_FALSE(is_free(0, end + pace));
    }
  }
}

TEST_F(LaneTest, ThoseThatOverstayTakeTurnsToo) {
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(0, now));
  ASSERT_TRUE(lane.enter(0, now + 1h));
  const auto overstays = [this](WaveLane& other) {
    EXPECT_TRUE(other.enter(0, now));
    return other.enter(0, now + 1h);
  };
  EXPECT_FALSE(as_another(0, overstays).get());
  lane.leave();
  EXPECT_TRUE(as_another(0, overstays).get());
}

TEST_F(LaneTest, OneThatLeavesCallsTheNext) {
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(0, now));
  std::future<bool> next = queue_up(0);
  lane.leave();
  ASSERT_EQ(next.wait_for(1min), std::future_status::ready);
  EXPECT_TRUE(next.get());
}

TEST_F(LaneTest, TheEarlierSegmentGoesFirst) {
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(31, now));
  std::future<bool> later = queue_up(32);
  std::future<bool> earlier = queue_up(31);
  EXPECT_FALSE(lane.enter(32, now));
  EXPECT_TRUE(earlier.get());
  EXPECT_EQ(later.wait_for(0s), std::future_status::timeout);
  lane.leave();
  EXPECT_TRUE(later.get());
}

// Z200
TEST_F(LaneTest, TheEarlierSegmentGoesFirstEvenIfAnotherWasCalled) {
  scenario.segment_ms = scenario.deadline_ms;
  WaveLane lane = open(0);
  ASSERT_TRUE(lane.enter(31, now));
  std::future<bool> later = queue_up(32);
  std::future<bool> earlier = queue_up(31);
  lane.leave();
  EXPECT_FALSE(later.get());
  ASSERT_EQ(earlier.wait_for(1min), std::future_status::ready);
  EXPECT_TRUE(earlier.get());
}

TEST_F(LaneTest, CarriesNothingFromOneReceiverToAnother) {
  EXPECT_EQ(write(lanes.get(), "x", 1), -1);
}

}  // namespace
}  // namespace layercast
