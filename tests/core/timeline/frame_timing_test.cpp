#include "core/timeline/frame_timing.h"

#include <gtest/gtest.h>

#include <cmath>

namespace layercast {
namespace {

TEST(FrameTiming, SlotsAreEvenlySpaced) {
  const FrameTiming timing{2500, 1000};
  EXPECT_EQ(timing.start_ms(0), 0);
  EXPECT_EQ(timing.start_ms(1250), 500);
  EXPECT_EQ(timing.first_slot_from(0.5), 2);
  EXPECT_EQ(timing.first_slot_from(999.9), 2500);
  EXPECT_EQ(timing.next_window(7), 2500);
}

TEST(FrameTiming, WindowsSqueezeTheSlotsIntoTheAirTime) {
  // Thirteen windows of 20 ms.
  const FrameTiming timing{260, 1000, AirWindows{80, 20}};
  EXPECT_EQ(timing.start_ms(19), 19);
  EXPECT_EQ(timing.start_ms(20), 80);
  EXPECT_EQ(timing.start_ms(259), 979);
  EXPECT_EQ(timing.first_slot_from(50), 20);
  EXPECT_EQ(timing.next_window(20), 40);
}

TEST(FrameTiming, WindowsAreFoundAtEveryPauseDespiteRounding) {
  for (const std::uint32_t slots : {1U, 7U, 300U, 1000U, 3000U}) {
    const FrameTiming timing{slots, 100, AirWindows{1, 0.3}};
    for (std::uint32_t slot = 1; slot < slots; ++slot) {
      const double gap = timing.start_ms(slot) - timing.start_ms(slot - 1);
      ASSERT_EQ(timing.next_window(slot - 1) == slot, gap > 0.7) << slot << " of " << slots;
    }
  }
}

}  // namespace
}  // namespace layercast
