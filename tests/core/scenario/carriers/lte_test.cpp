// The block sizes are those of 3GPP TS 36.213, as ns-3 (src/lte/model/lte-amc.cc) and srsRAN
// (lib/src/phy/phch/tbs_tables.h) transcribe them.
#include "core/scenario/carriers/lte.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

StandardMode release_9(double mhz, std::uint32_t mcs) { return lte_mode(mhz, kLteSpacingKhz, mcs); }

TEST(LteBroadcast, HasTheStandardsBlocks) {
  EXPECT_EQ(release_9(10, 4).block_bytes, 453);
  EXPECT_EQ(release_9(10, 9).block_bytes, 999);
  EXPECT_EQ(release_9(10, 14).block_bytes, 1620);
  EXPECT_EQ(release_9(10, 20).block_bytes, 2481);
  EXPECT_EQ(release_9(10, 24).block_bytes, 3422);
  EXPECT_EQ(release_9(3, 0).block_bytes, 49);
  EXPECT_EQ(release_9(20, 25).block_bytes, 7167);
}

TEST(LteBroadcast, BlocksGrowWithTheMcsExceptWhereTheModulationChanges) {
  for (const double mhz : k5gBroadcastMhz) {
    for (std::uint32_t mcs = 1; mcs <= kMaxLteMcs; ++mcs) {
      const StandardMode before = release_9(mhz, mcs - 1);
      const StandardMode mode = release_9(mhz, mcs);
      EXPECT_GE(mode.block_bytes, before.block_bytes) << mhz << ", " << mcs;
      EXPECT_EQ(mode.block_bytes == before.block_bytes, mcs == 10 || mcs == 17) << mhz;
      EXPECT_EQ(mode.modulation_bits > before.modulation_bits, mcs == 10 || mcs == 17) << mhz;
      EXPECT_LT(mode.code_rate(), 0.99) << mhz << ", " << mcs;
    }
  }
}

TEST(LteBroadcast, ThresholdsFollowTheFormula) {
  EXPECT_NEAR(release_9(10, 4).threshold_db(), 2.54, 0.011);
  EXPECT_NEAR(release_9(10, 9).threshold_db(), 7.43, 0.011);
  EXPECT_NEAR(release_9(10, 14).threshold_db(), 11.33, 0.011);
  EXPECT_NEAR(release_9(10, 20).threshold_db(), 15.91, 0.011);
}

TEST(LteBroadcast, ThresholdsHardlyDependOnTheBandwidth) {
  for (const double mhz : k5gBroadcastMhz) {
    for (std::uint32_t mcs = 0; mcs <= kMaxLteMcs; ++mcs) {
      EXPECT_NEAR(release_9(mhz, mcs).threshold_db(), release_9(10, mcs).threshold_db(), 0.7)
          << mhz << ", " << mcs;
    }
  }
}

TEST(FiveGBroadcast, HasTheBlocksOfATelevisionChannel) {
  EXPECT_EQ(8 * lte_mode(6, 1.25, 9).block_bytes, 4776);
  EXPECT_EQ(8 * lte_mode(7, 1.25, 9).block_bytes, 5544);
  EXPECT_EQ(8 * lte_mode(8, 1.25, 4).block_bytes, 2856);
  EXPECT_EQ(8 * lte_mode(8, 1.25, 9).block_bytes, 6200);
  EXPECT_EQ(8 * lte_mode(8, 1.25, 14).block_bytes, 10296);
  EXPECT_EQ(8 * lte_mode(8, 1.25, 20).block_bytes, 15840);
  EXPECT_DOUBLE_EQ(lte_band_mhz(8), 7.2);
}

// OpenAirInterface's unicast curves (openair1/SIMULATION/LTE_PHY/BLER_SIMULATIONS), moved to the
// broadcast's code rate.
TEST(FiveGBroadcast, ThresholdsAreWithinADecibelOfALinkSimulators) {
  for (const auto& [mcs, db] : {std::pair(4, 1.7), {9, 5.2}, {14, 9.6}, {20, 14.3}})
    EXPECT_NEAR(lte_mode(8, 1.25, mcs).threshold_db(), db, 1) << mcs;
}

TEST(FiveGBroadcast, DenserPilotsAskMoreOfTheSignal) {
  EXPECT_LT(lte_mode(8, 7.5, 9).threshold_db(), lte_mode(8, 1.25, 9).threshold_db());
  EXPECT_LT(lte_mode(8, 1.25, 9).threshold_db(), lte_mode(8, 2.5, 9).threshold_db());
  EXPECT_LT(lte_mode(8, 2.5, 9).threshold_db(), lte_mode(8, 15, 9).threshold_db());
}

}  // namespace
}  // namespace layercast
