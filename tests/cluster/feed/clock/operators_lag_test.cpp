#include "cluster/feed/clock/operators_lag.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(OperatorsLag, IsWhatAllTowersShowThatStillAnswer) {
  OperatorsLag lag;
  EXPECT_FALSE(lag.hear(0, 900ms, 1s));
  EXPECT_FALSE(lag.hear(1, 9s, 1s));
  EXPECT_TRUE(lag.hear(0, 8s, 2s));
  EXPECT_EQ(lag.lag(), 6s);
  EXPECT_FALSE(lag.hear(1, 12s, 4s));
  EXPECT_TRUE(lag.hear(1, 13s, 5s));
  EXPECT_EQ(lag.lag(), 8s);
}

}  // namespace
}  // namespace layercast
