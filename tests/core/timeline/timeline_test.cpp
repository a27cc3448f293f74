#include "core/timeline/timeline.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/base/random.h"

namespace layercast {
namespace {

using testing::ElementsAre;

TEST(Timeline, DealsAFrameAsItsHeaderDraws) {
  const Timeline timeline({.slots = 10, .segment_ms = 1000}, {.ms = 800, .edge_percent = 25}, 1100);
  EXPECT_THAT(timeline.offsets(), ElementsAre(0, 1, 2, 4, 8, 9, 13, 15, 16, 17));
  EXPECT_EQ(timeline.owner(3), std::nullopt);
  EXPECT_EQ(timeline.owner(13), (BlockSlot{0, 6}));
  EXPECT_EQ(timeline.owner(14), (BlockSlot{1, 3}));
  EXPECT_EQ(timeline.start_of_slot(14), std::chrono::milliseconds(1400));
  EXPECT_EQ(timeline.block_end(1), std::chrono::milliseconds(2800));
  EXPECT_EQ(timeline.deadline(1), std::chrono::milliseconds(3100));
}

TEST(Timeline, GivesEachSlotOneOwnerWithinItsSpread) {
  Random random(Stream::kLosses, {1});
  for (int trial = 0; trial < 300; ++trial) {
    FrameTiming frame{.slots = 1 + random.below(90), .segment_ms = 100.0 + random.below(900)};
    if (trial % 2 == 1) frame.air = AirWindows{.period_ms = 80, .on_ms = 1.0 + random.below(80)};
    const Spread spread{random.below(4000), random.below(kMaxEdgePercent + 1)};
    const Timeline timeline(frame, spread, 6000);
    ASSERT_TRUE(std::ranges::is_sorted(timeline.offsets()));
    for (std::uint32_t segment = 0; segment < 3; ++segment) {
      for (std::uint32_t slot = 0; slot < frame.slots; ++slot) {
        const std::uint64_t run_slot = timeline.run_slot({segment, slot});
        ASSERT_EQ(timeline.owner(run_slot), (BlockSlot{segment, slot}));
        ASSERT_GE(timeline.start_of_slot(run_slot), timeline.frame_start(segment));
        ASSERT_LT(timeline.start_of_slot(run_slot), timeline.block_end(segment));
      }
    }
  }
}

}  // namespace
}  // namespace layercast
