#include "core/scenario/lte_broadcast.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

TEST(LteBroadcast, HasTheStandardsBlocks) {
  EXPECT_EQ(lte_block_bytes(10, 4), 453);
  EXPECT_EQ(lte_block_bytes(10, 9), 999);
  EXPECT_EQ(lte_block_bytes(10, 14), 1620);
  EXPECT_EQ(lte_block_bytes(10, 20), 2481);
  EXPECT_EQ(lte_block_bytes(10, 24), 3422);
  EXPECT_EQ(lte_block_bytes(3, 0), 49);
  EXPECT_EQ(lte_block_bytes(20, 25), 7167);
}

TEST(LteBroadcast, BlocksGrowWithTheMcsExceptWhereTheModulationChanges) {
  for (const std::uint32_t mhz : kLteMhz) {
    for (std::uint32_t mcs = 1; mcs <= kMaxLteMcs; ++mcs) {
      const std::uint32_t before = lte_block_bytes(mhz, mcs - 1);
      EXPECT_GE(lte_block_bytes(mhz, mcs), before) << mhz << ", " << mcs;
      EXPECT_EQ(lte_block_bytes(mhz, mcs) == before, mcs == 10 || mcs == 17) << mhz << ", " << mcs;
    }
  }
}

TEST(LteBroadcast, ThresholdsFollowTheFormula) {
  EXPECT_NEAR(lte_threshold_db(10, 4), 2.54, 0.011);
  EXPECT_NEAR(lte_threshold_db(10, 9), 7.43, 0.011);
  EXPECT_NEAR(lte_threshold_db(10, 14), 11.33, 0.011);
  EXPECT_NEAR(lte_threshold_db(10, 20), 15.91, 0.011);
}

TEST(LteBroadcast, ThresholdsHardlyDependOnTheBandwidth) {
  for (const std::uint32_t mhz : kLteMhz) {
    for (std::uint32_t mcs = 0; mcs <= kMaxLteMcs; ++mcs)
      EXPECT_NEAR(lte_threshold_db(mhz, mcs), lte_threshold_db(10, mcs), 0.7) << mhz << ", " << mcs;
  }
}

}  // namespace
}  // namespace layercast
