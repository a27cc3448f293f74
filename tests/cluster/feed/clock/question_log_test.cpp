#include "cluster/feed/clock/question_log.h"

#include <gtest/gtest.h>

#include <array>

#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// V250. Node 0 keeps the time, and each other asks the one before it.
TEST(QuestionLog, NoFreezesOnItsWayDateAReadingAfterADeedThatFollowedIt) {
  struct Node {
    Instant now{1h};
    QuestionLog of_child;
    std::optional<ClockReading> reading;
    int taken_in = 0;
    std::vector<std::pair<int, Instant>> deeds;
  };
  Random random(Stream::kSpareRelays, {1});
  std::array<Node, 4> nodes;
  int passed_down = 0;
  for (int step = 1; step < 2000; ++step) {
    for (Node& node : nodes) node.now += random.below(2) == 0 ? 1ns : Duration(100ms);
    nodes[0].reading = {nodes[0].now, step * 100ms};
    nodes[0].taken_in = step;
    const std::size_t index = 1 + random.below(nodes.size() - 1);
    Node& child = nodes.at(index);
    Node& parent = nodes.at(index - 1);
    child.deeds.emplace_back(step, child.now);
    TimeAnswer answer{.asked = child.now, .reading = parent.reading};
    if (answer.reading) answer.reading->at += child.now - parent.now;
    child.reading = parent.of_child.put_in_order(answer, parent.now).reading;
    child.taken_in = parent.taken_in;
    if (!child.reading) continue;
    passed_down += index == nodes.size() - 1 ? 1 : 0;
    for (const auto& [done_in, done_by] : child.deeds)
      ASSERT_TRUE(done_by > child.reading->at || done_in < child.taken_in) << step;
  }
  EXPECT_GT(passed_down, 600);
}

TEST(QuestionLog, AReadingIsAsTightAsBeforeForWhatPrecededAnEarlierQuestion) {
  QuestionLog log;
  const auto told = [&](Duration time, const ClockReading& reading) {
    return log.put_in_order({.asked = Instant(time), .reading = reading}, Instant(time + 1h))
        .reading;
  };
  EXPECT_FALSE(told(5s, {Instant(4s), 4s}));
  EXPECT_EQ(told(7s, {Instant(6s), 6s + 1ms}), (ClockReading{Instant(5s), 5s + 1ms}));
  EXPECT_EQ(told(9s, {Instant(8s), 8s, 3s, 1}), (ClockReading{Instant(7s), 7s, 2s, 1}));
}

}  // namespace
}  // namespace layercast
