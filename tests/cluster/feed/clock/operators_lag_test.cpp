#include "cluster/feed/clock/operators_lag.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

class OperatorsLagTest : public testing::Test {
 protected:
  bool hear(std::size_t tower, Duration now, Duration lead, Duration way = 1ms) {
    return lag.hear(tower, {.at_least = now + lead, .at_most = now + lead}, now - way, now + way);
  }

  OperatorsLag lag;
};

TEST_F(OperatorsLagTest, FollowsNoTowerThatTheOtherContradicts) {
  for (Duration now = 0s; now < 20s; now += 1s) {
    EXPECT_FALSE(hear(0, now, now / 10));
    EXPECT_FALSE(hear(1, now, 0s));
  }
  EXPECT_EQ(lag.at_most(), 0s);
  EXPECT_TRUE(hear(1, 20s, 1s));
  EXPECT_EQ(lag.at_least(), 999ms);
  EXPECT_EQ(lag.at_most(), 1001ms);
}

TEST_F(OperatorsLagTest, FollowsABriefFreezeOnlyIfBothTowersShowIt) {
  EXPECT_FALSE(hear(0, 0s, 45ms));
  EXPECT_FALSE(hear(1, 1s, 45ms)) << "the other's word is old";
  EXPECT_FALSE(hear(0, 1s, 4ms));
  EXPECT_TRUE(hear(0, 1s, 40ms));
  EXPECT_EQ(lag.at_least(), 39ms);
  EXPECT_FALSE(hear(1, 1s, 45ms));
}

TEST_F(OperatorsLagTest, FollowsTheOnlyTowerThatAnswersAndNarrowsItsBounds) {
  hear(1, 0s, 0s);
  EXPECT_FALSE(hear(0, 10s, 4s));
  EXPECT_TRUE(hear(0, 13s, 4s, 500ms));
  EXPECT_FALSE(hear(0, 14s, 4s));
  EXPECT_EQ(lag.at_least(), 3999ms);
  EXPECT_EQ(lag.at_most(), 4001ms);
}

}  // namespace
}  // namespace layercast
