#include "core/channel/radio/doppler_echo.h"

#include <gtest/gtest.h>

#include <vector>

namespace layercast {
namespace {

// Over 2 s. The packets of a burst lie 1 ms apart.
std::vector<double> even_bursts(int bursts, int packets_each = 1) {
  std::vector<double> ms;
  for (int burst = 0; burst < bursts; ++burst) {
    for (int packet = 0; packet < packets_each; ++packet)
      ms.push_back(2000.0 * burst / bursts + packet);
  }
  return ms;
}

double hz_for(const Fading& fading, const std::vector<double>& ms) {
  return slowed_for_echoes(fading, ms).value_or(fading).doppler_hz;
}

TEST(DopplerEcho, LeavesDenseOrBriefLayersAlone) {
  for (int packets = 0; packets < 200; ++packets) {
    EXPECT_FALSE(slowed_for_echoes({2, 0}, even_bursts(20 + packets))) << packets;
    EXPECT_FALSE(slowed_for_echoes({10, 0}, even_bursts(120 + packets))) << packets;
    EXPECT_FALSE(slowed_for_echoes({0.4, 4}, even_bursts(packets)));
    EXPECT_FALSE(slowed_for_echoes({2, 4}, even_bursts(5 + packets)));
    EXPECT_FALSE(slowed_for_echoes({10, 4}, even_bursts(23 + packets)));
    EXPECT_FALSE(slowed_for_echoes({100, 4}, even_bursts(230 + packets)));
  }
}

TEST(DopplerEcho, SlowsSparsePacketsWhetherOrNotTheyAreJustInStep) {
  for (int packets = 2; packets <= 22; ++packets)
    EXPECT_LT(hz_for({10, 4}, even_bursts(packets)), 2.5) << packets;
}

TEST(DopplerEcho, SlowsDensePacketsWhoseWindowsAreInStep) {
  EXPECT_LT(hz_for({10, 4}, even_bursts(20, 8)), 3);
  EXPECT_EQ(hz_for({7, 4}, even_bursts(20, 8)), 7);
}

TEST(DopplerEcho, AWeakLineOfSightSlowsLittle) {
  EXPECT_GT(hz_for({10, 0.001}, even_bursts(20)), 0.9 * hz_for({10, 0}, even_bursts(20)));
}

TEST(DopplerEcho, SlowsSparsePacketsUnderRayleighFading) {
  for (int packets = 2; packets <= 50; ++packets)
    EXPECT_LT(hz_for({10, 0}, even_bursts(packets)), 7.5) << packets;
}

}  // namespace
}  // namespace layercast
