#include "core/scenario/carriers/nr.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

// From the srsRAN Project's tests/unittests/ran/sch/tbs_calculator_test_data.h. Its layers are a
// factor on the elements.
TEST(NrMbs, SizesBlocksAsSrsRanDoes) {
  struct Known {
    std::uint32_t elements;
    std::uint32_t modulation_bits;
    double code_rate;
    std::uint32_t bits;
  };
  for (const auto& [elements, modulation_bits, code_rate, bits] : {Known{138 * 6, 2, 0.1, 160},
                                                                   {138 * 6, 2, 0.9, 1544},
                                                                   {108 * 11, 2, 0.9, 2152},
                                                                   {96 * 11, 4, 0.9, 3824},
                                                                   {108 * 11, 4, 0.9, 4224},
                                                                   {138 * 11, 6, 0.9, 8192},
                                                                   {138 * 11 * 4, 6, 0.1, 3624},
                                                                   {108 * 11 * 4, 2, 0.9, 8456},
                                                                   {138 * 11 * 4, 6, 0.9, 32776}})
    EXPECT_EQ(nr_block_bits(elements, modulation_bits, code_rate), bits) << elements;
}

// The reference channel R.PDSCH.1-1.1 of 3GPP TS 38.521-4.
TEST(NrMbs, HasTheBlockOfTheConformanceTest) {
  EXPECT_EQ(nr_block_bits(126 * 52, 2, 308 / 1024.0), 3904);
}

// For 10% BLER, by the curves of 5G-LENA (model/nr-eesm-t1.cc).
TEST(NrMbs, ThresholdsAreWithinADecibelOfALinkSimulators) {
  struct Known {
    std::uint32_t mcs;
    std::uint32_t bits;
    double db;
  };
  for (const auto& [mcs, bits, db] : {Known{4, 3368, 2.0},
                                      {9, 7424, 5.6},
                                      {14, 12040, 9.3},
                                      {20, 18432, 14.0},
                                      {27, 29704, 20.6}}) {
    EXPECT_EQ(8 * nr_mode(10, 15, mcs).block_bytes, bits);
    EXPECT_NEAR(nr_mode(10, 15, mcs).threshold_db(), db, 1) << mcs;
  }
}

// Q707. Two symbols carry control, and three the pilots of DCI format 4_0.
TEST(NrMbs, ABroadcastHasNineSymbolsOfData) { EXPECT_EQ(nr_mode(20, 30, 9).block_bytes, 912); }

TEST(NrMbs, AWiderSpacingHasShorterSlots) {
  EXPECT_EQ(nr_mode(10, 15, 9).blocks_per_s, 1000);
  EXPECT_EQ(nr_mode(100, 30, 9).blocks_per_s, 2000);
  EXPECT_EQ(8 * nr_mode(100, 30, 9).block_bytes, 38936);
  EXPECT_DOUBLE_EQ(nr_band_mhz(100, 30), 98.28);
}

TEST(NrMbs, EveryModeFitsItsBandAndKeepsSomeParity) {
  for (const double spacing_khz : kNrSpacingKhz) {
    for (const double mhz : nr_mhz(spacing_khz)) {
      EXPECT_LT(nr_band_mhz(mhz, spacing_khz), mhz);
      for (std::uint32_t mcs = 0; mcs <= kMaxNrMcs; ++mcs) {
        const double rate = nr_mode(mhz, spacing_khz, mcs).code_rate();
        EXPECT_TRUE(rate > 0.1 && rate < 0.95) << mhz << ", " << mcs;
      }
    }
  }
}

}  // namespace
}  // namespace layercast
