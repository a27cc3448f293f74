#include "cluster/evidence/holdup_witness.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(HoldupLog, AdmitsOnlyWhatLayOnAir) {
  HoldupLog log(Scenario{.segments = 10});
  EXPECT_EQ(log.admit({0, -5s, -1s}), std::nullopt);
  EXPECT_EQ(log.admit({0, 11s, 12s}), std::nullopt);
  EXPECT_EQ(log.admit({0, -5s, 1h}), (Holdup{0, 0s, 10s}));
}

TEST(HoldupLog, NoHostCanFloodTheReportsOrCrowdOutAnother) {
  HoldupLog log(Scenario{.segments = 1000});
  Duration last{};
  int marks = 0;
  for (Duration now = 0s; now < 900s; now += 25ms) {
    if (!log.admit({0, 0s, now})) continue;
    ++marks;
    last = now;
  }
  EXPECT_LT(marks, 128);
  EXPECT_GT(last, 840s);
  marks = 0;
  for (Duration now = 0s; now < 900s; now += 25ms) marks += log.admit({2, now, now}) ? 1 : 0;
  EXPECT_LT(marks, 300);
  EXPECT_TRUE(log.admit({1, 0s, 900s}));
}

}  // namespace
}  // namespace layercast
