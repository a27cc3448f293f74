#include "live/send/pacer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/base/error.h"
#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// How long it waits, or nothing if it is skipped.
std::optional<Duration> offer(Pacer& pacer, Duration time) {
  const Instant now(time);
  if (!pacer.admits(now)) return std::nullopt;
  return pacer.schedule(pacer.next_number(now), {}, now) - now;
}

std::vector<Bytes> take_due(Pacer& pacer, Instant now) {
  std::vector<Bytes> due;
  pacer.queue().send_due(now, [&](ByteView packet) {
    due.emplace_back(packet.begin(), packet.end());
    return true;
  });
  return due;
}

TEST(Pacing, MergesSegmentsAtTheirAirTimes) {
  Pacer pacer(1s, false, std::nullopt);
  pacer.schedule(0, {{.air_time = 0s, .bytes = {1}}, {.air_time = 1100ms, .bytes = {3}}},
                 Instant(5s));
  EXPECT_THAT(take_due(pacer, Instant(5s)), ElementsAre(Bytes{1}));
  EXPECT_EQ(pacer.schedule(1, {{.air_time = 0s, .bytes = {2}}}, Instant(5500ms)), Instant(6s));
  EXPECT_EQ(pacer.queue().next_due(), Instant(6s));
  EXPECT_THAT(take_due(pacer, Instant(5999ms)), ElementsAre());
  EXPECT_THAT(take_due(pacer, Instant(6100ms)), ElementsAre(Bytes{2}, Bytes{3}));
  EXPECT_EQ(pacer.queue().next_due(), std::nullopt);
}

TEST(Pacing, SendsNoBurstAfterItStoodStill) {
  Pacer pacer(1s, true, std::nullopt);
  pacer.schedule(0, {{.air_time = 0s, .bytes = {1}}, {.air_time = 900ms, .bytes = {2}}}, {});
  EXPECT_THAT(take_due(pacer, Instant(1s)), ElementsAre(Bytes{2}));
  EXPECT_EQ(pacer.queue().overdue(), 1);
}

// The first is overdue, and the network refuses the second.
TEST(Pacing, CountsWhatLeftOfEachSegment) {
  PacketQueue queue;
  queue.add(Instant(0s), {1}, 7);
  queue.add(Instant(900ms), {2}, 7);
  queue.add(Instant(950ms), {3}, 8);
  queue.add(Instant(1s), {4}, 7);
  queue.add(Instant(2s), {5}, 8);
  queue.send_due(Instant(1s), [](ByteView packet) { return packet[0] != 2; });
  EXPECT_FALSE(queue.holds(7));
  EXPECT_EQ(queue.take_sent(7), 1);
  EXPECT_TRUE(queue.holds(8));
}

TEST(Pacing, JitterAndAFastClockCostNoSegment) {
  Random random(Stream::kShuffle, {1});
  Pacer pacer(1s, true, std::nullopt);
  Duration last_start = -1s;
  for (int segment = 0; segment < 10'000; ++segment) {
    const Duration finished = segment * 999ms + random.below(400) * 1ms;
    const Duration start = finished + offer(pacer, finished).value();
    EXPECT_GE(start - last_start, 980ms);
    EXPECT_LE(start - segment * 999ms, 400ms);
    last_start = start;
  }
}

TEST(Pacing, NoStallLeavesALastingDelay) {
  for (const Duration frame : {Duration(200ms), Duration(1s)}) {
    for (Duration stall = 0ms; stall < 5s; stall += 37ms) {
      // The encoder either makes up for its stall, or goes on from there.
      for (const bool makes_up : {true, false}) {
        Pacer pacer(frame, true, std::nullopt);
        offer(pacer, 0s);
        bool has_skipped = false;
        for (Duration due = frame; due < stall + 25s; due += frame) {
          const Duration finished = makes_up ? std::max(due, frame + stall) : due + stall;
          const std::optional<Duration> wait = offer(pacer, finished);
          EXPECT_TRUE(wait ||
                      (makes_up && stall > Pacer::kLongestWait && due < stall + 3 * frame + 1s));
          has_skipped = has_skipped || !wait;
          const Duration allowed = due > stall + 21s ? 0ms : has_skipped ? 50ms : 400ms;
          if (due > frame + stall) {
            EXPECT_LE(wait.value_or(0s), allowed) << frame / 1ms << " " << stall / 1ms;
          }
        }
      }
    }
  }
}

TEST(Pacing, TheSendersOwnDelaysCostNoSegmentAndDrain) {
  Random random(Stream::kShuffle, {2});
  Pacer pacer(1s, true, std::nullopt);
  Duration wait{};
  for (int segment = 0; segment < 300; ++segment) {
    const Instant finished(segment * 1s);
    ASSERT_TRUE(pacer.admits(finished));
    const Instant ready = finished + (segment < 100 ? random.below(3000) : 0) * 1ms;
    wait = pacer.schedule(pacer.next_number(ready), {}, ready) - finished;
    EXPECT_LT(wait, 3s);
  }
  EXPECT_EQ(wait, 0s);
}

TEST(Pacing, NumbersRiseWithTheTimeAndNeverRepeat) {
  const Pacer pacer(1s, true, SegmentStart{40, Instant(100s)});
  EXPECT_EQ(pacer.next_number(Instant(0s)), 41);
  EXPECT_EQ(pacer.next_number(Instant(101400ms)), 41);
  EXPECT_EQ(pacer.next_number(Instant(107s)), 47);
  EXPECT_EQ(pacer.next_number(Instant(100'000h)), 1'000'040);
  EXPECT_THROW(Pacer(1s, true, SegmentStart{~0U, {}}).next_number({}), BadInput);
}

}  // namespace
}  // namespace layercast
