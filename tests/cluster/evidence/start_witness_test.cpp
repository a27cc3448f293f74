#include "cluster/evidence/start_witness.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(StartLog, AdmitsOnlyWhatLayOnAir) {
  StartLog log(Scenario{.segments = 10});
  EXPECT_EQ(log.admit({0, -5s, -1s}), std::nullopt);
  EXPECT_EQ(log.admit({0, 11s, 12s}), std::nullopt);
  EXPECT_EQ(log.admit({0, -5s, 1h}), (HeldStart{0, 0s, 10s}));
}

TEST(StartLog, NoHostCanFloodTheReportsOrCrowdOutAnother) {
  StartLog log(Scenario{.segments = 1000});
  Duration last{};
  int marks = 0;
  for (Duration now = 0s; now < 900s; now += 25ms) {
    if (!log.admit({0, 0s, now})) continue;
    ++marks;
    last = now;
  }
  EXPECT_LT(marks, 100);
  EXPECT_GT(last, 10s);
  EXPECT_TRUE(log.admit({1, 0s, 900s}));
}

}  // namespace
}  // namespace layercast
