#include "core/scenario/carriers/wifi.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

// From ns-3's src/wifi/test/tx-duration-test.cc.
TEST(Wifi, FramesTakeTheirPublishedAirTimes) {
  EXPECT_EQ(wifi_frame_us(54, 1536), 248);
  EXPECT_EQ(wifi_frame_us(54, 76), 32);
  EXPECT_EQ(wifi_frame_us(54, 14), 24);
}

TEST(Wifi, EachFrameWaitsForTheChannel) {
  for (const auto& [rate, us] : {std::pair(6, 2072), {12, 1048}, {24, 536}, {54, 248}})
    EXPECT_NEAR(1e6 / wifi_mode(rate).blocks_per_s, us + 101.5, 1e-6);
}

// For 10% of lost frames, by ns-3's src/wifi/model/reference/error-rate-tables.cc.
TEST(Wifi, ThresholdsAreWithinADecibelOfALinkSimulators) {
  for (const auto& [rate, db] : {std::pair(6, 0.9), {12, 3.9}, {24, 9.6}, {54, 18.3}})
    EXPECT_NEAR(wifi_mode(rate).threshold_db(), db, 0.7) << rate;
}

TEST(Wifi, HasTheStandardsCodeRates) {
  constexpr std::array kCodeRates{0.5, 0.75, 0.5, 0.75, 0.5, 0.75, 2.0 / 3, 0.75};
  for (std::size_t index = 0; index < kWifiRates.size(); ++index)
    EXPECT_DOUBLE_EQ(wifi_mode(kWifiRates[index]).code_rate(), kCodeRates[index]);
}

}  // namespace
}  // namespace layercast
